# names-14: a lost payload blocked the keys whose redirects shared its batch

- **Found by** a model acting as a tester. Keys with intact blobs stayed `unavailable` after an unrelated object was damaged in all copies.
- **Cause.** A repeat needs every member to hold the original's batch. The exception for a lost neighbor covered only records with a payload.
- **Fix.** For a redirect, a forward or a reservation, the head sets `FillRequest.NeedsOnlyIndex`. A member that cannot fill the batch then succeeds if it has indexed it.
- **Test.** `TestR4LostPayloadDoesNotBlockTheRecordsWithoutOneInItsBatch`.
- **Cost.** One optional JSON field. A member of an earlier release ignores it, and the repeat stays `unavailable` until that member is upgraded.
