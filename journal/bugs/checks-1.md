# checks-1: a rebuild of the catalog ignored the intact file of a pack

- **Found by:** seed 31 of `TestSeedsWithABlockLostInEveryCopy`, once a pack could end early only at the boundary of a destroyed batch or its segment.
- **How it showed:** One server divided a pack into two, although every batch of it was intact on its disk (C53). No byte was lost.
- **Cause:** A damaged pack stays beside its replacement until reclamation. Recovery tried only the first file of a range. If its summary was
  damaged, a scan took the batches from both files, and the archiver packed the parts separately.
- **Fix:** If a pack cannot be adopted, recovery tries the files that overlap it.
- **Test:** `TestCatalogRebuildAdoptsTheIntactOneOfTwoFilesOfAPack`, and that seed.
- **Cost:** One more read of a summary for each such file.
- **Failed attempts:** None. Packs may still differ next to a batch that is lost everywhere, because servers divide their segments differently.
