# seed-2: an archived segment was not deleted

- **Found by:** the simulation, in 1 of 4,290 new seeds.
- **How it showed:** Seed 9102261 at afe4fc8: a server that was killed while it wrote an index kept that segment after it had packed all of its batches.
- **Cause:** Not the kill. Two jobs of the archiver reclaimed one directory at once, and one deleted a file that the other had just listed.
  The other took that error for a missing directory, and gave up without a retry. The next full pass comes after 6 hours.
- **Fix:** Reclamation skips a file that has vanished, and continues with the others.
- **Test:** `TestReclamationContinuesAfterAConcurrentDeletion`. With the fix applied to afe4fc8, the seed passes.
- **Cost:** None.
- **Failed attempts:** None.
