# upload-9: a failed S3 completion hid its upload

- **Found by:** a model that read the code.
- **How it showed:** ListParts, UploadPart and AbortMultipartUpload answered `NoSuchUpload`, although no object existed.
- **Cause:** The record of a completion precedes the object, because it decides the race with an abort.
- **Fix:** The upload stays open until its key exists. An abort then gets 409 `OperationAborted`, since the completion may still create the object.
- **Test:** `TestOpenCluster/FailedCompletion` in test/s3, which writes the record itself.
- **Cost:** One lookup for a request to a completed upload.
- **Failed attempts:** None.
- **Remainder:** If another write takes the key, the upload answers `NoSuchUpload`.
