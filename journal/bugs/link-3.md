# link-3: a stalled checkpoint write made `PutObject` ignore its deadline

- **Found by:** a model acting as a tester.
- **How it showed:** With a checkpoint whose `Write` took 8 s, `PutObject` returned after 8 s although its context ended after 1 s.
- **Cause:** `pipeline.consumeUntil` and, since [stream-4](stream-4.md), `checkpoint.close` wait for a running `Write` without a context.
- **Fix:** Each call of the storage runs on a task of its own, also the first read. Once the caller's context has ended, the upload abandons a call that has run for 50 ms, and starts no other.
  An upload that fails for another reason still waits, as stream-4 requires.
- **Test:** `TestCanceledUploadDoesNotWaitForAStalledCheckpoint`. The tester's script exits with 0.
- **Cost:** One task for each line. After a cancellation, a stalled `Write` can end after the upload. The storage already had to allow overlapping calls, and a late line is valid.
- **Rejected:** Returning at once. Every canceled upload could then race with its caller's use of a healthy storage.
