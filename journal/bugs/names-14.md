# names-14: a lost payload blocked the keys whose redirects shared its batch

- **Found by** a model acting as a tester. Keys with intact blobs stayed `unavailable` after an unrelated object was damaged in all copies.
- **Cause.** A repeat needs every member to hold the original's batch. The exception for a lost neighbor covered only records with a payload.
- **Fix.** For a redirect, a forward or a reservation, the head sets `FillRequest.NeedsOnlyIndex`. A member that reads back the metadata of the batch then succeeds.
- **Test.** `TestR4LostPayloadDoesNotBlockTheRecordsWithoutOneInItsBatch`.
- **Cost.** One optional JSON field. A member of an earlier release ignores it, and the repeat stays `unavailable` until that member is upgraded.

Failed attempts:
- Consulting the index only after the fill had failed. Each request still tried to restore the segment, and 68 of the script's 500 keys timed out.
- Skipping the restore only for known damage. The first requests still queued for it, and 1 key timed out in 1 of 2 runs.
- Trusting the index without a read. It also lists the batches of a lost disk, so simulation seed 130 got a receipt with 3 copies of a reservation that 2 servers had.
