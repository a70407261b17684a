# reply-4: an `append` token cannot repeat the upload of some objects of b6cd9d4

- **Found by:** a model acting as a tester.
- **How it showed:** A repeated HTTP PUT got 403 if the last of several blobs had under 64 KiB. `put` exits with 9.
- **Cause:** The blobs of a version 1 object look like ordinary appends. A caller that may not read must not compare a short one, or a forged manifest would let it guess records ([gateway-4](gateway-4.md)).
- **Fix:** A short blob is compared if its record has the writer ID of the manifest's record. b6cd9d4 had one ID per client, and only a listing reveals it, so a forger cannot copy it. A gateway checks that itself. For `put` and `sync`, the blob's head fetches the manifest with a client of its own, and also requires that the object ends with that blob.
- **Test:** `TestGatewayComparesShortBlobOnlyOfTheManifestsWriter` in client, and `TestAppendTokenComparesOnlyTheShortBlobOfAnObject` in test/security. The script with b6cd9d4's client exits with 0.
- **Cost:** Such a repeat needs a listing, and so every chain.
- **Failed attempts:** Allowing the last blob of any manifest was rejected on paper: it gives a forger one guess per prefix.
