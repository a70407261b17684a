# salvage-1: an incomplete restore of a pack blocked `verify` and `declare-lost range`

- **Found by:** a model acting as a tester.
- **How it showed:** A run's index was lost in every copy of a pack, and another block was damaged differently in each. Both commands stayed `unavailable`, and so did the read of the lost blob.
- **Cause:** `replacePack` keeps its incomplete segment. `isOnlyCopy` took that file for another copy of the run, because it checked only the file's end.
- **Fix:** Such a segment is no copy if a damaged batch in the run's log range has invalid metadata there too.
- **Test:** `TestLostRunIsNamedAfterAnIncompleteRestoreOfItsPack` in test/rules.
- **Cost:** A lookup in the lost run also reads that segment's damaged batches, up to the first invalid one.
- **Remainder:** A segment that has all of that metadata, or any other leftover file, still counts as a copy. In `TestLostRunIsNamedBesideALeftoverSegment` with `-open-bugs`, the blob is destroyed in those too, and reads `unavailable` a minute later. No fix was tried.
- **Failed attempts:** None.
