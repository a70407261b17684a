# seed-1: the simulation missed the writes to a reused segment

- **Found by:** the simulation, in 1 of 4,290 new seeds.
- **How it showed:** Seed 9110122 at afe4fc8: after a power loss and a truncated index, a server's report offered 4 KiB to which nothing had been written (R15). No wrong answer was seen before the run stopped.
- **Cause:** The simulation, not the server. It took the first open of a reused segment for that of its writer. Here a reader opened the file
  between the rename and the writer's open, so no write was counted, and a torn batch passed for old content. The check of R5 missed such a file too.
- **Fix:** The writer is the first to open the file for updates. The check is unchanged.
- **Test:** `TestWritesAreObservedIfAReaderOpensAReusedSegmentFirst`. With the fix applied to afe4fc8, the seed passes.
- **Cost:** None.
- **Failed attempts:** None.
