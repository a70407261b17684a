# seed-10: damage beyond a final seal kept an unused segment on the log disk

- **Found by:** seed 16025938 of the simulation, at a149b22.
- **How it showed:** A server kept a segment whose valid batches were all in packs, and retried its reclamation without end. No data was lost.
- **Cause:** The segment extended beyond the seal. Both it and the archive's copy were damaged there. Reclamation required an intact copy of that range, which nothing repairs.
- **Fix:** Beyond a final seal, a damaged copy keeps the segment only if that has an intact batch there, or cannot be read.
- **Test:** `TestOnlyAnIntactBatchBeyondTheSealKeepsAnUnusedSegment`. It fails without the fix. The seed passes at a149b22 with the fix.
- **Cost:** One scan of that range per attempt, only if its copy is damaged.
- **Failed attempts:** None.
