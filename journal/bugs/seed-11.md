# seed-11: a segment that is restored after its truncation is not examined again

- **Found by:** seed 16055442 of the simulation, at 527fc26.
- **How it showed:** A segment was truncated, and then cataloged. Its disk, but not the catalog's, was restored from a backup. The server did not index the restored batches, although it claimed to have read all its disks (R14).
- **Cause:** The catalog says that the extent is the whole file, so recovery skipped that file, and a later trim cut those batches off. That mattered only if no other server had them.
- **Fix:** Recovery measures the segments at the end of a log and, now, those before a gap. If one is longer than its whole-file extent, it trims any old content of a spare file, durably clears the flag
  in the catalog, and only then scans the rest. While the catalog refuses that row, the disk counts as unread, and the flag stays cleared in RAM. [trim-1](trim-1.md) covers the other segments.
- **Test:** `TestSegmentThatIsRestoredAfterATruncationIsIndexed`, and `TestP1RestoreOfOneExtentKeepsTheOtherOfARestoredSegment`, which also fails if the flag is not stored.
  `TestCatalogedSegmentWhoseTrimmingIsUndoneOffersNoOldContent` covers the ordinary cause of a longer file.
- **Cost:** One more measurement per gap at a start. If a power loss undoes the trimming of a cataloged segment, that segment now depends on its footer, as an open one does (K19).
- **Failed attempts:** Clearing `isWholeFile` only in RAM made the first start index the batches, but a restore after the next start deleted the file that two extents used.
  Setting the flag again after a failed write of the catalog lost the restored batches before the retry.
