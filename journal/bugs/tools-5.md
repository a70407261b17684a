# tools-5: `put` exited with 1 after it had stored the object

- **Found by:** a model acting as a tester.
- **How it showed:** Its stdout was a full disk.
- **Cause:** The error of the print became the exit code.
- **Fix:** It exits with `unavailable`, as `append` does, and says that the transfer succeeded.
- **Test:** `TestUnprintableResultDoesNotDenyTheTransfer`.
- **Cost:** None.
- **Failed attempts:** None.
