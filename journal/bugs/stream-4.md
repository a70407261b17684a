# stream-4: `PutObject` wrote to the caller's checkpoint after its return

- **Found by:** a model acting as a tester.
- **How it showed:** With a reader that failed after 2 MiB, 9 of 10 calls were followed by a `Write` to the checkpoint.
- **Cause:** A failed upload cancels its tasks without waiting for them, and they still recorded their requests and receipts.
- **Fix:** `PutObject` and `StageObject` wait for the running calls of `Write`, and refuse later ones. They do not wait for the network.
  A canceled task can still call the function of `WithRateLimit`, with a canceled context.
- **Test:** `TestFailedUploadWritesNoCheckpointAfterItsReturn` in client. It fails without the fix. The tester's script counted 0 of 10.
- **Cost:** A failed upload returns only once its checkpoint's `Write` has. The next attempt asks the servers for a blob whose receipt came too late.
- **Failed attempts:** None.
