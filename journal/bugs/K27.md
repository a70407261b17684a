# K27: three damaged copies of a pack were never merged

- **Found by:** seed 9211773 of `TestSeeds`, at commit 785233b.
- **How it showed:** A full member still lacked a range of epoch 2 when the run ended.
- **Cause:** The trace shows one flipped bit in each copy of a pack: in the first block, near the end, and in a file that the catalog did not name.
  A pack with an invalid first block yielded no batch, and one with a damaged end was not indexed, so the valid blocks were never combined.
- **Fix:** None of its own. Since [storage-1](storage-1.md) and [repair-3](repair-3.md), a header and a summary are derived from the rest of the file.
- **Test:** `TestPackIsRestoredFromCopiesThatAreDamagedInDifferentSections` builds that state. It fails at 785233b in the same way as the seed.
- **Cost:** None.
- **Failed attempts:** None.
