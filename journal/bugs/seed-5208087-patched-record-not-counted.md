# The simulation did not count a patched record whose batch has no metadata

- **Found by** seed 5208087 of `TestSeeds`, and diagnosed by a model. A retry's receipt had `copies` 2, and the checker counted 1.
- **What happened.** A truncation destroyed the only copy of a marked batch without a receipt. The other two servers salvaged its records from the index file that remained.
  A repeated `put_object` then patched its 1,104 bytes into their segments. At the receipt, each of the two had the synced payload with the right checksum, and an intact index file that locates it. So the answer was right.
- **Cause.** The checker. It needed the batch's own metadata, which no server had any more.
- **Fix.** f64d4aa4 had already corrected that for another seed. With only the checker's corrections added to the failing commit, the trace is the same up to that receipt, and the seed passes.
- **Test.** `TestCheckCopiesCountsARecordWithoutMetadataOnlyWithItsIndex`. A corrupt payload, and a corrupt, missing or other index file, still count as no copy.
- **Cost.** None.
