# record-8: a write without a receipt became a permanent `data_lost` range

- **Found by:** the simulation, as K22. A tester (a model) then showed it on real processes.
- **How it showed:** one member of two had logged a write when both crashed. One bit of that copy flipped, and the other member was declared lost. The range then read `data_lost`, and `cat` of its prefix failed.
- **Cause:** a final seal covers a batch that is corrupt on the only member left, since it may have a receipt. The merge located the flipped bit to classify the batch, and did not correct it.
- **Fix:** if the seal will be final, the merge corrects one flipped bit in the metadata and in each block. It classifies what remains from the corrected copies, so a torn write with a flipped bit in its metadata ends the log. Under a provisional seal it still waits for the absent member's copy.
- **Tests:** `TestR11UnacknowledgedBatchOnTheOnlyMemberLeftIsNotLost`, `TestR11BitThatIsFlippedEverywhereIsCorrected`. The simulation no longer spares the last witness. Scripts that need an unmergeable batch now flip two bits.
- **Cost:** other damage to a 64 KiB block passes for a flipped bit with a probability of 2^-45 per copy. That figure is calculated: 2^19 bits, and a 64-bit checksum.
- **Rejected:** dropping the batch, which loses a receipt if its commit record is missing.
