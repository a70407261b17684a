# trim-1: a segment that is restored from a backup is truncated to its catalog row (open)

- **Found by:** a model acting as a tester, after the fix of [seed-11](seed-11.md). A build without that fix has it too.
- **How it showed:** A segment was truncated, and its catalog was rebuilt. Every other copy of the removed batches was lost, and the segment was restored from a backup.
  The server truncated the file again, and 2 or 4 of 6 blobs were unreadable (P1, C22).
- **Cause:** The catalog row says that the extent is the whole file. Only recovery clears that flag, and only for the last 8 extents, or one before a gap, of a log that is not fully indexed.
  Otherwise the search for other copies trims the segment, and `trimClosedSegment` truncates a whole-file segment without examining the bytes after its extent. `mayReach` also trusts the row.
- **Fix:** None is included.
- **Test:** `trim_restored_segment_is_truncated.py` is expected to fail, also with `--distant` or `--online`.
- **Cost:** None.
