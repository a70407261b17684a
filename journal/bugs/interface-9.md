# interface-9: a read of the fsspec module skipped bytes after Ctrl-C

- **Found by** a model acting as a tester, once, with `block_size=0`.
- **Cause.** Ctrl-C ends only the caller's wait. The stream's read continued on the event loop, and consumed bytes that nobody received.
- **Fix.** There are [no streams](../fsspec-module.md). Each request states its offsets, and the position advances only in the caller's thread.
- **Test.** `check_interrupted_read` in test/tools. Without the fix it skipped 4 of 8 bytes in 6 of 6 runs.
