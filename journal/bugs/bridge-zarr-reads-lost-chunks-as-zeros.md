# zarr read lost chunks as zeros

- **Found by:** a model acting as a tester. A model acting as a developer showed it for S3.
- **How it showed:** After a restore and its waiver, an array was `[1, 2, 3, 4, 0, 0, 0, 0]`, through `chainstore://` and through S3.
- **Cause:** The filesystem ignored the flag of a 404 or a listing, and S3 clients cannot see it.
- **Fix:** The filesystem raises `DataLostError` unless it has `allow_incomplete=True`. [S3 refuses the read of such a chunk](../s3-lost-chunks.md).
- **Test:** `TestToolsAfterAWaiver`.
- **Cost:** After a waiver, listings, sparse arrays and the search for optional metadata need `allow_incomplete=True`. The design of the S3 part lists its limits.
