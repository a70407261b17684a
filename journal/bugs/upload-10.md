# upload-10: a repeated conditional completion got 412 for its own object

- **Found by:** a model that read the code.
- **How it showed:** A second CompleteMultipartUpload with `If-None-Match: *` failed, so after a lost response no writer knew that it had won.
- **Cause:** Nothing recorded which upload had created an object.
- **Fix:** The object's metadata has the key `:upload-id`. A completion of that upload with the same parts succeeds.
- **Test:** `TestOpenCluster/RepeatedCompletion` and `LongestMetadata` in test/s3. `StoredUploadState` is the fixture.
- **Cost:** About 40 bytes per object, or 12 if the metadata is nearly full ([marker-3](marker-3.md)). The first fix then dropped the key, which a tester showed with SHA-512 (bucket-3).
- **Failed attempts:** None.
- **Remainder:** An object from a server of 785233b lacks the key (`upload_old_completion_is_not_recognized.py`). No fix is possible: two uploads of equal parts leave the same records whichever has won. A repeated PutObject has no identity, and gets 412.

**Closed.** It needs a program from before 2f5e6884, which is [no longer supported](../release-versions.md). Its script is in commit 2f5e6884.
