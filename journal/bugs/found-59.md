# The first SIGTERM did not end a command that waited for a FIFO

- **Found by:** a model acting as a tester.
- **How it showed:** `put` and `get` stayed in `open` until the other end appeared.
- **Cause:** That system call takes no context.
- **Fix:** `put`, `append` and `get` open on another task, and return once the context ends. A write to a full FIFO gets a deadline then.
- **Test:** `TestCancellationEndsTheWaitForAFIFO`.
- **Cost:** None.
