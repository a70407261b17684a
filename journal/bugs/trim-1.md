# trim-1: a segment that is restored from a backup was truncated to its catalog row

- **Found by:** a model acting as a tester, after the fix of [seed-11](seed-11.md). A build without that fix has it too.
- **How it showed:** A segment was truncated, and its catalog was rebuilt. Every other copy of the removed batches was lost, and the segment was restored from a backup.
  The server truncated the file again, and 2 or 4 of 6 blobs were unreadable (P1, C22).
- **Cause:** The catalog row said that the extent is the whole file. Only recovery cleared that flag, and only for the last 8 extents, or one before a gap, of a log that is not fully indexed.
  Otherwise the search for other copies trimmed the segment, and `trimClosedSegment` truncated it without examining the bytes after its extent.
- **Fix:** Before it truncates a cataloged whole-file segment, trimming scans the rest. If that has a batch, it clears the flag in RAM and removes only old content, by the footer.
  Inserting a second extent of a segment clears the flag of the first, also when the catalog is loaded, so replacing the first does not delete the file.
  Recovery measures each segment that can reach a gap, not only the one directly before it.
- **Test:** The last three tests of `internal/storage/backup_test.go`. Each fails without its part of the fix. The tester's script reads all 6 blobs in each of its four modes.
- **Cost:** A start measures the segments that begin within one segment size and one maximal batch before a gap. The first trim of a longer whole-file segment reads its rest.
- **Failed attempt:** The change to trimming alone kept the bytes, but a gap is searched only once it is declared lost, so 2 of 6 blobs stayed unreadable.
- **Limits, by the code and not reproduced:** If neither recovery nor a search has examined the restored file, archiving or replacing its only extent still deletes it.
  `mayReach` and recovery can miss its rest if `--segment-size` was lowered. Batches that fill a gap are indexed only by the next start or a declared loss.
