# A test waited in vain for a full disk's reserve to be deleted

- **Found by:** CI, once, under the race detector on a slow machine: `TestServerOutlivesTheDiskOfItsCatalog/full/xfs`.
- **Cause:** Inferred, and not reproduced. The test filled the disk once. A write failed just then, which deletes the spare files. One of those has the 2 MiB above which a server rightly keeps its reserve.
- **Wrong guess:** That XFS returns so much space by itself. In 14 trials without a server, 20 KiB stayed free.
- **Fix:** The test keeps filling the disk while it waits. It still fails if a full disk keeps its reserve.
