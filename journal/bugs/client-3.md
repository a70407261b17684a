# client-3: read-ahead was delivered after cancellation

- **Found by** a model acting as a tester. `read` wrote 80 MiB more after SIGTERM, and `Cat` returned 7,368 more blobs.
- **Cause.** Only a new request checked the context and `Close`.
- **Fix.** `checkDelivery` runs before each value of every iterator, before each piece of a streamed read, and for each blob that `Cat` skips.
- **Test.** `TestCatStopsWithinItsReadAhead` in client.
- **Cost.** Two atomic loads per value; not timed.
- **Failed attempts.** None.
