# client-5: a slow consumer kept the position from being saved

- **Found by** a model acting as a tester. After SIGKILL, `cat --position-file` repeated 8 s of blobs.
- **Cause.** The save needed a mutex that a blocked write held, and then flushed the buffer.
- **Fix.** A blob enters the position when stdout has accepted its last byte. The save neither flushes nor waits for a write.
- **Test.** `TestPositionIsSavedWhileTheConsumerStalls` in internal/cli.
- **Cost.** None.
- **Failed attempts.** None.
