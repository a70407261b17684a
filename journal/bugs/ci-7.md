# ci-7: a catalog test's last read could get the injected error

- **Found by:** a model that repeated the tests on busy processors.
- **How it showed:** `TestLackOfDescriptorsAtEachOpenLeavesTheCatalogUsable` failed with "too many open files" in two batches of at most 250 and 400 runs.
- **Cause:** Inferred from Pebble's file cache: a background open of a table took the one injected error, and the test's read waited for that open and shared its result. The store repeats such a read.
- **Fix:** The test allows one read to return that error, if no insertion did. Any other read must return every key.
- **Test:** It passed 1,920 runs, and 200 with the race detector.
- **Cost:** None.
- **Failed attempts:** None.
