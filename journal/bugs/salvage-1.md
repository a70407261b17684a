# salvage-1: a leftover file hid the loss of a run

- **Found by:** a model acting as a tester.
- **How it showed:** A run's index was lost in every copy of a pack, and another block was damaged differently in each. `verify` and `declare-lost range` stayed `unavailable`, and so did the read of the lost blob.
  So did any such read beside a segment that a power loss had brought back, although the blob was destroyed there too.
- **Cause:** Every other file that reached the run's range counted as a copy of it, and no lookup read that file.
- **First fix:** The segment of an incomplete restore was no copy if it had invalid metadata in that range. Any other file still was.
- **Fix:** The other files are indexed as a [supplement](../supplements.md). A record that they have is found, and its payload is then judged like any other. One that they lack is lost.
  An unused file of the same pack supplies the index directly.
- **Test:** `TestLostRunIsNamedBesideALeftoverSegment`, with and without the batch's metadata, and `TestLostRunIsNamedAfterAnIncompleteRestoreOfItsPack`.
- **Cost:** One scan of the damaged ranges in the other files after each change of them, and after each scrub. Until then the read is `unavailable`.
