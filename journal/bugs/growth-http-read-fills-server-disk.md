# growth-3: an HTTP read filled a server's disk with temporary files

- **Found by:** a model acting as a tester.
- **How it showed:** Eight reads of the newest of a million blobs filled the disk that `$TMPDIR` shared with the data. 108 of 133 appends failed with `no space`.
- **Cause:** `Cat` sorted the whole prefix before it applied `since`, and temporary files had no limit.
- **Fix:** A server's temporary files take at most half of the free space above three reserves. It measures that after each MiB and every 250 ms, and closes the largest
  file, also one of an idle reader. That read gets 429. `Cat` also skips the blobs outside its time range. A blob has the time of its earliest copy, so
  `ordering.TimeFilter` lists the skipped ones again if a selected one may be their copy. The script then wrote no temporary file, and all reads and appends succeeded.
  Without `since`, 2 of its 8 reads succeeded, 6 got 429, and no append failed.
- **Wrong guess:** The first budget kept one reserve free, because a disk takes writes down to half of one. But it counts as full below two, and 7 of 93 appends failed.
- **Rejected:** A time bound in the listing. A server's row has no times, and it would hide the earlier copies.
- **Test:** `TestBudgetFailsOnlyTheLargestFile`, `TestBudgetDeletesAnIdleFileWhenOthersFillTheDisk`, `TestCatOfATimeRangeSortsNoOtherBlobs`,
  `TestCatOfATimeRangeSelectsBlobsByTheirEarliestCopy` and `TestTimeFilterPassesEachEarlierCopyOfASelectedRecordOnce`.
- **Cost:** A prefix with very many keys or writers can be listed up to three more times. A follower, a resumed reader and the parts of streams are still sorted whole.
