# review-5: `verify` ignored deleted map and projection files

- **Found by:** a model that read the code.
- **How it showed:** After `cluster-map` was deleted from one disk, `verify` said "intact" and did not restore it.
- **Cause:** Not every disk has a copy, so an absent one never counted. A file without any copy, or a deleted identity, was restored but not reported.
- **Fix:** A file with fewer than 3 copies that a usable disk lacks is rewritten and reported, unless a write of it is in progress. A deleted identity is reported too.
- **Test:** `TestVerifyRestoresDeletedMetadataFiles` in test/admin.
- **Cost:** The first `verify` after a disk was added or lost can report these files as repaired.
- **Failed attempts:** None.
