# A new group made lost chunks read as zeros

- **Found by:** a model acting as a tester.
- **How it showed:** After a restore, an open array read zeros once a group was created above it. So did an array whose writer created its lost metadata again.
- **Cause:** Any new `zarr.json` above a chunk exempted it.
- **Fix:** Only an array's own metadata exempts, and only if it precedes the chunks. See [the design](../s3-lost-chunks.md) for what remains.
- **Test:** `check_lost_metadata` of `TestToolsAfterAWaiver`.
- **Cost:** After a waiver, storing metadata takes a listing, and a sparse array whose chunks came first cannot be read through S3.
