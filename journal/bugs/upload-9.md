# upload-9: a failed S3 completion hid its upload

- **Found by:** a model that read the code.
- **How it showed:** ListParts, UploadPart and AbortMultipartUpload answered `NoSuchUpload`, although no object existed.
- **Cause:** The record of a completion precedes the object, because it decides the race with an abort.
- **Fix:** The upload stays open until it has created its object, or found an equal one. An abort then gets 409 `OperationAborted`, since the completion may still create the object. Once another write has the key, the abort succeeds, and the record `outcome` decides its race with a repeated completion.
- **Test:** `TestOpenCluster/FailedCompletion` and `TakenKey` in test/s3, which write the record themselves. `StoredUploadState` is the fixture.
- **Cost:** Two lookups for a request to a completed upload. An upload that an earlier release completed against an equal object can look open.
- **Failed attempts:** None.
