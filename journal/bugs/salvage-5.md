# salvage-5: batches that were merged beside a pack were never repaired again

- **Found by:** a model acting as a tester.
- **How it showed:** A pack had one block that was lost everywhere, and another that was invalid in each copy although its blobs could be merged. One of those blobs was then damaged on one server at a time, with `verify` after each. After the third it was `data_lost`.
- **Cause:** Such a pack cannot be rebuilt, so the merged batches stay in the segment of the incomplete restore. No verification read that file, and later restores examined only the batches that it had lacked when it was written.
- **Fix:** After the scrubber or `verify` has read a pack, its next restore examines every damaged batch, and writes a new segment if a peer has one that no local file has. `verify` runs that restore at once. For a declared range the background repair runs it within 24 hours.
- **Test:** `TestVerificationRepairsTheBatchesMergedBesideAPack` in test/rules.
- **Cost:** One more read of a pack's damaged batches per verification.
- **Failed attempts:** None.
