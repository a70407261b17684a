# seed-5: the simulation did not count an intact record in a salvaged batch

- **Found by:** seed 9518065 of `TestSeeds` at commit 5fbc04f.
- **How it showed:** A repeated reservation got a receipt with `copies=3`, and the checker found the record on two servers (R1, R2).
- **Cause:** The simulation, not the server. The third server had salvaged the batch from a peer whose copy had a bit flip in the payload of another record. It had synced and indexed the batch with intact metadata, which is all that a reservation has. The checker counted only wholly intact batches, and those that a fault had corrupted on the same server.
- **Fix:** The checker also counts a segment in which the batch's metadata and the record's own payload are intact, if the server has synced that range. It now matches records by checksum too, so a reservation no longer counts as a copy of a write of its whole range.
- **Test:** `TestCheckCopiesCountsOnlyIntactRecordsOfASalvagedBatch` fails without the fix. The seed passes at 5fbc04f with only the checker changed. `TestR2SalvagedReservationOutlastsTheOtherCopies` shows that such a copy suffices after the other two are deleted.
- **Cost:** None.
- **Failed attempts:** None.
