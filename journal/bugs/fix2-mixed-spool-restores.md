# Two rarer restores of a spool gave a false loss, and a silent one

- **Found by:** a model acting as a tester of the fix of spool-1.
- **How it showed:** A backup had missed a segment that the writer deleted meanwhile, and its restore named acknowledged frames as lost. And a newer backup, copied over a restored older one, made `stream` delete 7 unsent frames and exit with 0.
- **Cause:** The tombstone counted only if a deleted segment had returned. And a segment was read only up to the next one's first frame, which was of another history.
- **Fix:** The tombstone covers all frames before the segment that directly follows it, if that has a valid header. A start fails with `data lost` if a run's last segment has a frame beyond the next one's first.
- **Test:** `TestOldMarksCoverNoDeletedSegment`, `TestSegmentsOfTwoHistoriesAreRefused`. Both of the tester's scripts exit with 0.
- **Cost:** A start reads the headers of each earlier run's last segment once more. It refuses mixed histories also if all of their frames were acknowledged, in 2 of the tester's 32 random sequences: one count of stored frames cannot speak for two histories.
