# upload-10: a repeated conditional completion got 412 for its own object

- **Found by:** a model that read the code.
- **How it showed:** A second CompleteMultipartUpload with `If-None-Match: *` failed, so after a lost response no writer knew that it had won.
- **Cause:** Nothing recorded which upload had created an object.
- **Fix:** The object's metadata has the key `:upload-id`. A completion of that upload with the same parts succeeds.
- **Test:** `TestOpenCluster/RepeatedCompletion` in test/s3.
- **Cost:** About 40 bytes per object.
- **Failed attempts:** None.
- **Remainder:** An object from an older server, or with metadata at its size limit, lacks the key. A repeated PutObject has no identity, and gets 412.
