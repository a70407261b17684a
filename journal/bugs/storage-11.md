# storage-11: reads in flight on a hung log disk were never answered

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** 6 to 9 of 12 reads failed after 10 times their timeout, although the tail had repaired the disk by then.
- **Cause:** Only an archive disk's reads could leave their system call. A hung log disk was assumed to end the server's membership, which holds only for the one with the live write.
- **Fix:** A client's read of any disk runs on its own task, and turns to a peer after 2 s. The server's own reads end when the disk fails ([storage-2](storage-2.md)).
  In the script, all reads now end after 2 s.
- **Tests:** `TestClientLeavesAHungFastLogDisk`, `TestReadsInFlightEndWhenTheirLogDiskHangs`.
- **Cost:** A task switch and a copy for each uncached read of a log disk. Not measured.
- **Failed attempts:** None.
