# mirror-1: intact blobs of a lost range were not mirrored

Fixed in two steps. A testing model found it.

- **Trigger:** A block of a segment is damaged on every server before the agent has its batch, as during an outage of the mirror, and `declare-lost range` follows.
  The other blobs of that batch stay readable in the cluster. `mirror wait` and `compare --mirrored` succeeded, but the mirror lacked them.
- **Cause:** Only whole, valid batches enter a chunk (R20), and such a range never enters a pack. The agent excused the range so that waits return, and reported it as held.
- **First step:** Each report got an `Omission`, and waits failed with `data_lost` for any lost range outside a valid batch. After one such loss, every wait needed `--allow-incomplete-mirror`, and `mirror verify` still exited with 0.
- **Fix:** A *salvaged range* has the records of such batches and their best bytes. The agent takes it from a server that reports the range as salvaged, and so has all that its chain has. Waits and `mirror verify` await it.
  `mirror read` verifies it block by block, and a restored server salvages from it as from a peer.
- **Not chosen:** Merging the three servers' copies in the agent. It would have repeated their salvage, and could have run before they had indexed a batch with damaged metadata, and so found no records.
- **What remains an omission:** A range of a pack whose index is lost too. No server lists its records, but a catalog row lets one read their bytes. Waits and `mirror verify` fail for it.
  A range without records and without a pack is no omission, since the cluster reads nothing of it. Otherwise every restored cluster would fail its waits for ever.
- **A new hole that this opened:** A wait that was running during a declaration used to fail through the omission. It now compares the map's lost ranges at its start and its end.

The tests are TestCoverageNamesTheLostRangesThatTheMirrorLacks, TestIntactBlobsOfALostRangeReachTheMirrorAndARestore, TestWaitAndVerifyFailWhileTheMirrorMayLackReadableBlobs and TestMirrorGetsTheIntactBlocksOfALostRange.
