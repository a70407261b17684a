# A test took a notice for a read's response

- **Found by:** CI, once, under the race detector on a slow machine: `TestStalledReadersDelayNoOtherAndResume` panicked on a reply with an empty body.
- **Cause:** That is a notice, which a server sends while a request waits its turn. The test reads raw frames, and expected the response first.
- **Fix:** It skips frames with call ID 0, as a client does. Each response must still have the stored bytes.
