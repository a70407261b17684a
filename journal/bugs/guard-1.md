# guard-1: an unmounted disk at the first start canceled a deferred format

- **Found by:** a model acting as a tester of the fixes.
- **How it showed:** A server started once without one archive disk. It then never started, also with every disk mounted.
- **Cause:** A regression from the fix of transfer-4. A start that did not format removed the markers. An unmounted log disk had the same effect.
- **Fix:** Only a disk with content and without a marker cancels the format. An empty directory postpones it.
- **Test:** `TestStartWithAnUnmountedDiskKeepsTheMarkersOfTheOthers`.
- **Cost:** None.
- **Failed attempts:** None.
