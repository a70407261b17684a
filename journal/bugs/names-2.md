# names-2: a key that was forwarded to an exhausted chain got `no_space` for ever

- **Found by:** a model acting as a tester. After two chains filled and a third was added, up to 33 of 96 refused keys failed in every repeat.
- **Cause:** A key leaves the target of a forward only by a second forward, which the target must log. An exhausted chain logged nothing.
- **Fix:** A forward at a hop above 0 may use the margin, down to a quarter of it. Each exhausted member says in its heartbeat whether it has that space. A write that the filesystem refuses, as under a quota, withdraws the offer, so forwards do not end one epoch after another.
- **Test:** `TestR4ForwardedKeyLeavesAnExhaustedChain`; `TestDisksThatStayFullCauseFewEpochChanges` now sends forwards too. In the script, 0 of 96 keys failed.
- **Cost:** One optional heartbeat field. Forwards can take 24 MiB of the 32 MiB margin; each batch takes at least 4 KiB.
- **Rejected not built:** Letting the owner withdraw its forward once the target reports no blob. A delayed attempt can reach the target after its space returns, and the key then has two blobs. Only a durable record on the target excludes that.
- **Remainder:** While another program leaves a member under 8 MiB, or a quota refuses its writes, the target can make no such record, and these keys get `no_space` until space is freed. The same holds once forwards have used that part of the margin and the main reserve. The script now shows the first case.
- **Attempt for the remainder:** The chain leaves the full member out, and the other two log the forward. With `admin drain` in the script, the 5 and 40 keys that failed in two runs all got receipts. The runbook now has that step.
  It was not made automatic. A chain at the end of its life would lose a member for a few keys, and a spare would copy all of its data 4 hours later. A removal for each refused forward would cause the epoch changes
  that `TestDisksThatStayFullCauseFewEpochChanges` rules out. Neither helps if two members are full: then no two servers can store the record that keeps a key from getting two blobs.
