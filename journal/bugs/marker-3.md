# marker-3: CreateMultipartUpload refused metadata that PutObject accepts

- **Found by:** a model acting as a tester. It is a regression of the fix of [upload-10](upload-10.md).
- **How it showed:** 2,048 bytes in 32 keys, with a content type, got `MetadataTooLarge`.
- **Cause:** The request kept 38 bytes free for `:upload-id`, within an unchanged limit.
- **Fix:** Both requests have the same limit again. If the ID does not fit, the key `:u` holds its first 8 characters, in 12 bytes that the limit already left free.
- **Test:** `TestOpenCluster/LongestMetadata` in test/s3, which is also the key's fixture. The tester's script exits with 0.
- **Cost:** Such an object identifies its upload by 40 bits. With the longest metadata and parts of 10 GB, which S3 forbids, it may get no ID.
- **Failed attempts:** A higher limit was rejected on paper: earlier releases could not decode such a manifest.
