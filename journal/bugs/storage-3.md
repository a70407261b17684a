# storage-3: a segment with an uncommitted end was never repaired off a failed disk

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** Repair copied and discarded the segment once a second, and `verify` reported `data lost` beside two intact copies.
- **Cause:** A restore refused the new file if any range remained and the old file was unreadable, even beyond the final length.
- **Fix:** It accepts the new file if the old disk is not usable, or if the remaining ranges are uncommitted or declared lost. The old file stays as an unused one, which reads and restores search.
- **Test:** `TestSegmentWithAnUncommittedEndIsRestoredWithAnIndex`. `TestDiskIsAddedLostAndRepaired` expected 2 complete copies after a disk failed, which raced with repair. It now expects 2 before the repair and 3 after it. The repair won that race in 3 of 4 runs, so `TestR14MemberWithAFailedDiskIsNoCopyUntilItIsRepaired` checks both counts with a blocked repair.
- **Cost:** The old file keeps its space until its range is intact elsewhere.
- **Failed attempts:** None.
