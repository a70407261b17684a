# A restore stranded intact frames of a spool

- **Found by:** a model acting as a tester of the fixes to streams.
- **How it showed:** One of two chains was restored. `cat --allow-incomplete` returned 5 of 12 readable frames and exited with 14. A follower passed the other 7 without naming them.
- **Cause:** The parts of a run's last window state no receipt for each other. Only the next run's part 1 does, and that was lost too.
- **Fix:** Each run's [ID links it to the previous run](../skipping-lost-frames.md#a-writer-whose-first-part-is-lost), so any of its parts makes that statement (frames-2). A first attempt let a writer without part 1 stand for it, which [omitted frames of other writers](fixlate-orphan-omits-frames-of-unrelated-writer.md) and was undone. The runs of v0.6 have no link: their gap is named by the error of `cat`, and by one warning of a follower.
- **Test:** `TestIntactFramesOutlastTheFirstPartsOfLaterRuns`, `TestRunsOfASpoolReturnEveryIntactFrameInOrder`, `TestOrphanPassesNoGapOfACopyOfItsSpool`, `TestFollowerNamesAGapThatAWaivedLossMayHaveHad`. The tester's script passed 3 of 3 times.
- **Cost:** 4 of an ID's bytes are random, instead of 9.
