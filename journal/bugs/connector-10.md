# connector-10: S3 refuses a directory marker of about 1,000 bytes

- **Found by:** a model acting as a tester.
- **How it showed:** Its PUT and its HEAD got 400.
- **Cause:** The stored name of a marker has a prefix, which counts against the limit of 1,024 bytes.
- **Fix:** Partial: reads answer 404. The PUT still fails, because a longer name needs a new format version.
- **Test:** `TestOpenCluster/Buckets` in test/s3.
- **Cost:** None.
- **Failed attempts:** None.
