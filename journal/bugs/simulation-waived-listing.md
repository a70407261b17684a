# A listing omitted records that an earlier one had: a defect of the check

- **Found by:** the simulation, in one seed.
- **How it showed:** P3 failed, because `files` and `chunks` missed two records that `files` had counted 16 s earlier.
- **Cause:** Both were in a batch without a receipt that the faults had destroyed together with its index file. One catalog still had their rows. The simulated operator then declared the range lost with a waiver,
  which drops those rows. The later listings had the flag `has_unidentified_loss`, as R8 says, but the history did not record the flag of a listing that succeeds.
- **Fix:** It does now. A flagged listing may omit exactly the records of a destroyed batch that was declared lost before the listing ended, and never bytes that a receipt or a read has shown.
- **Test:** `TestFlaggedListingMayOmitOnlyAWaivedRangeWithoutAReceipt`.
