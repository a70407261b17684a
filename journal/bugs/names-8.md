# names-8: keyed appends ignored added chains and weights

- **Found by:** a model acting as a tester. With weights 0.001, 1 and 1, of which the last chain was added, 300 keyed appends went [141, 159, 0].
- **Cause:** A keyed blob went to its slot's owner unless that was full, and slots move only from a full or closed chain.
- **Fix:** The client compares each chain's slots with its share. If one differs by over a quarter of the mean share, it asks the owners of the excess keys for a forward to a chain with a deficit, after that chain has answered within 250 ms that it takes blobs. The forward is the one that a full chain logs, so a key is still stored once.
- **Test:** `TestKeyedAppendFollowsTheWeights` and `TestKeyBalancerMovesOnlyTheExcess`. The script's appends went [0, 159, 141].
- **Cost:** A forwarded append takes four round trips and three commits instead of one, and needs two chains. Its latency was not measured. A balanced cluster forwards nothing.
- **Rejected not built:** Handing over slots at each change of the shares. Every handover adds a lookup to its slots for good, and shuts older clients out.
- **Remainder:** An object of up to 64 KiB is inside its manifest, which only the owner of its name stores. The script now shows that.
- **Prototype for the remainder, which passes the script but was not landed:** `PutObject` stores content of over 4 KiB as a blob if the key balancer selects another chain for its name. In one run each, the chains stored 0.4, 5.4 and 1.6 MB, against 3.5, 3.5 and 0 without it. The client's tests passed. The two chains of equal weight stay uneven, and smaller objects do not move. A moved object needs a lookup, two commits and usually two chains. No time remained before the release to test that under faults or to measure it.
