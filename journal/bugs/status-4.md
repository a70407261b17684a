# status-4: free space counted a shared filesystem several times

- **Found by:** a model acting as a tester.
- **How it showed:** "Free 154 GB" on a disk with 77 GB free, and "Free 52 MB" in a full cluster.
- **Cause:** Each disk reported its whole filesystem, including the reserve.
- **Fix:** A disk's status has an optional filesystem ID. Disks with one ID get equal shares, and full or failed disks none.
- **Test:** `TestFreeSpaceCountsEachFilesystemOnce`.
- **Cost:** One more optional field in the status. Servers of earlier releases still count in full.
- **Failed attempts:** None.
