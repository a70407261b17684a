# The simulation did not count an intact record in a torn batch that had survived a power loss

- **Found by** seed 5209350 of `TestSeeds`, and diagnosed by a model. A retry's receipt had `copies` 3, and the checker counted 2.
- **What happened.** A head was killed before it had synced a batch, and then lost power. The batch was torn, but its metadata and the retried record of 155 bytes were intact on the device.
  The seal included the batch, because the second member had marked it. Recovery syncs each segment that it scans, and it wrote an index file for this one. So the answer was right.
- **Cause.** The checker. It counted only the bytes that their writer had synced.
- **Fix.** 74a2f530 had already corrected that for another seed. With only the checker's corrections added to the failing commit, the trace is the same up to that receipt, and the seed passes.
- **Test.** `TestCheckCopiesCountsAnUnsyncedRecordOnlyIfItSurvivedAPowerLoss`. A torn record, and unsynced bytes that were written after the power loss, still count as no copy.
- **Cost.** None.
