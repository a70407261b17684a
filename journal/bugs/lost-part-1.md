# lost-part-1: an unacknowledged part that is lost stops its stream (open)

- **Found by:** a model that reviewed the simulation, and raised the rate of its losses of a marked batch from 1 in 150 seeds to 1 in 4.
- **How it shows:** Of 291 runs with such a loss, about half had streams, and 4 failed. In 3, the writer's retry got `data_lost`. In 2 of those it got that at each start with its spool, also after the declaration.
  In 1, the writer went on, and `cat` ended at the lost part. No receipt was lost.
- **Cause:** The head finds the part's request ID, and cannot prove that the retry has the lost bytes. A reader stops at a part that it cannot read.
- **Why it stays:** The head could store the part again. But `cat` would still stop at the first copy, so the writer would acknowledge frames that only their receipts reach, as in [audit2-2](audit2-2.md). The reader must change first.
- **To reproduce:** Give `TestSeedsWithALostMarkedBatch` the profile `drawStreamProfile` and 1,000 seeds. The simulation does not excuse it, so a seed of `TestStreamSeeds` can show it too.
- **In a default seed:** At 98c35a34, seed 53 of `TestStreamSeeds` ends with `data_lost` for a frame. Reverting an unrelated constant hides that again, and fixes nothing.
