# link-3: a stalled checkpoint write makes `PutObject` ignore its deadline (open)

- **Found by:** a model acting as a tester.
- **How it showed:** With a checkpoint whose `Write` took 8 s, `PutObject` returned after 8 s although its context ended after 1 s.
- **Cause:** `pipeline.consumeUntil` and, since [stream-4](stream-4.md), `checkpoint.close` wait for a running `Write` without a context.
- **Status:** No fix was attempted. An `io.Writer` cannot be interrupted, so returning earlier would retain the caller's writer, which was stream-4. docs/go-client.md states the limit.
- **Script:** `link_stalled_checkpoint_exceeds_deadline.py`.
