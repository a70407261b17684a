# K15: the completion of a write through io_uring could wait behind another call

- **Found by:** a model that read the code.
- **How it showed:** In a test that blocks other threads uninterruptibly, a write did not return. A hang under `fsfreeze` was never reproduced.
- **Cause:** The kernel completes the write on the thread that submitted it. That thread ran other goroutines meanwhile.
- **Fix:** The goroutine is locked to its thread until it has the results.
- **Test:** `TestWriteAndSyncReturnsWhileOtherThreadsAreBlocked`, which now allows io_uring.
- **Cost:** Thread switches for each log write of a server with one disk. Not measured; the results in [run-to-completion.md](../run-to-completion.md) predate it.
- **Failed attempts:** None.
