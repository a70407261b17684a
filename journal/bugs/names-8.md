# names-8: keyed appends ignored added chains and weights

- **Found by:** a model acting as a tester. With weights 0.001, 1 and 1, of which the last chain was added, 300 keyed appends went [141, 159, 0].
- **Cause:** A keyed blob went to its slot's owner unless that was full, and slots move only from a full or closed chain.
- **Fix:** The client compares each chain's slots with its share. If one differs by over a quarter of the mean share, it asks the owners of the excess keys for a forward to a chain with a deficit, after that chain has answered within 250 ms that it takes blobs. The forward is the one that a full chain logs, so a key is still stored once.
- **Test:** `TestKeyedAppendFollowsTheWeights` and `TestKeyBalancerMovesOnlyTheExcess`. The script's appends went [0, 159, 141].
- **Cost:** A forwarded append takes four round trips and three commits instead of one, and needs two chains. Its latency was not measured. A balanced cluster forwards nothing.
- **Rejected not built:** Handing over slots at each change of the shares. Every handover adds a lookup to its slots for good, and shuts older clients out.

## Small objects

An object of up to 64 KiB was always inside its manifest, which only the owner of its name stores.

- **Fix:** If the key balancer selects another chain for a new name, content of over 4 KiB becomes one blob, which goes to that chain first. The format has always allowed that, and a full owner already caused it.
  A name that exists, or whose manifest is lost, takes the former path, so a repeated upload stores no blob and can still restore an inline object.
- **Test:** `TestSmallObjectsFollowTheWeights`. In the script `names_small_objects_ignore_weight`, with weights 0.001, 1 and 1, the chains stored 0.4, 3.4 and 3.6 MB, against 3.5, 3.5 and 0. The 0.4 MB are the manifests.
- **Cost:** A moved object takes a lookup and two commits instead of one commit, and a read of it needs two chains. Its latency was not measured. Restoring a block of it that every server has lost needs the token for a larger object.
  A balanced cluster moves nothing. Content of up to 4 KiB stays with its name, like every manifest.
- **Failed attempt:** The blob followed the weights instead of the balancer's choice. The chains stored 0.4, 5.4 and 1.6 MB, because the owners' own objects come on top.

## Undone

**The bug is open again.** The fix above is 8dd5fea2. A tester, a model, showed that a repeated `put` no longer restored a moved object whose manifest was damaged on every server, even with the admin token: a manifest with a blob pointer cannot be derived from the content.
Losing such an object is worse than an uneven share of small ones. A further attempt must first make that manifest restorable.
