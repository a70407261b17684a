# A restore stranded intact frames of a spool

- **Found by:** a model acting as a tester of the fixes to streams.
- **How it showed:** One of two chains was restored. `cat --allow-incomplete` returned 5 of 12 readable frames and exited with 14. A follower passed the other 7 without naming them.
- **Cause:** The parts of a run's last window state no receipt for each other. Only the next run's part 1 does, and that was lost too.
- **Fix:** Partial: the frames are still withheld. A writer without part 1 stood for that statement, which [omitted frames of other writers](fixlate-orphan-omits-frames-of-unrelated-writer.md) and was undone. A gap that stays after a waiver is named by the error of `cat`, and by one warning of a follower.
- **Second attempt:** A link to the previous run in each writer ID made the script pass. It [omitted frames too](spool-link-of-clone-omits-frames.md), and was undone.
- **Status:** [No complete fix exists](../skipping-lost-frames.md#a-writer-whose-first-part-is-lost).
- **Test:** `TestFollowerNamesAGapThatAWaivedLossMayHaveHad`.
- **Cost:** None.
