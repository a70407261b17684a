# upload-8: a resumed upload failed while a chain of its earlier blobs was down

- **Found by:** a model acting as a tester.
- **How it showed:** `put` exited with 11, but succeeded without its checkpoint.
- **Cause:** The check of a recorded blob passed `unavailable` on.
- **Fix:** After one timeout, that chain's blobs are sent again, if the name's owner answers. Under a context's deadline the check, like the search for a blob without a receipt, takes at most half of the remaining time.
- **Test:** `TestResumedUploadReplacesTheBlobsOfAStoppedChain`.
- **Cost:** Those blobs are stored twice.
- **Failed attempts:** None.
