# local-4: a server truncated a segment on another server's disk

- **Found by:** a model acting as a tester of the fixes.
- **How it showed:** A copy of a peer's disk was mounted over a running server's log disk. The server shortened the open segment in it.
- **Cause:** Only the creation of a file checked the identity at the disk's path. Reclamation listed the foreign segment, found no extent for it, and trimmed it.
  The removal of reserves, spare files and unused segments had no check either.
- **Fix:** `Disk.FileSystem` checks the identity for every creation, removal, rename and open for writing, so no caller can omit that.
- **Test:** `TestReclamationLeavesTheSegmentsOfAnotherDisk`.
- **Cost:** One read of the identity file for each of these calls, but none for a write to an open file. Not measured.
- **Side effect:** The added reads changed the schedule of `TestCombinedFaultsWithPacks`. Seed 826 then showed that the test took a miss in a
  `Partial` range for a wrong answer. It now uses the ranges in which a server takes a miss for proof.
- **Failed attempts:** An earlier draft was bundled with storage-2, and not finished in time.
