# reply-4: an `append` token cannot repeat the upload of some objects of b6cd9d4

- **Found by:** a model acting as a tester.
- **How it showed:** A repeated HTTP PUT got 403 if the last of several blobs had under 64 KiB. `put` exits with 9.
- **Cause:** The blobs of a version 1 object look like ordinary appends. A caller that may not read must not compare a short one, or a forged manifest would let it guess records ([gateway-4](gateway-4.md)).
- **Fix:** Partial: HTTP and S3 work. The gateway compares a short blob if its record has the writer ID of the manifest's record. b6cd9d4 had one ID per client, and only a listing reveals it, so a forger cannot copy it. `put` and `sync` still need a token that may read. They ask the blob's head directly, which does not hold the manifest and cannot trust the client's word.
- **Test:** `TestGatewayComparesShortBlobOnlyOfTheManifestsWriter` in client. `reply_append_token_cannot_repeat_old_object.py` now shows the remainder.
- **Cost:** Such a repeat needs a listing, and so every chain.
- **Failed attempts:** Allowing the last blob of any manifest was rejected on paper: it gives a forger one guess per prefix. A head that fetches the manifest from another chain would fix the remainder, and was not built.
