# Unreadable bytes of another lab made `sync --runs` compare all runs in each pass (sync-1)

- **Found by:** a model acting as a tester.
- **How it showed:** 12 of 12 unchanged runs were read again in each of 3 passes, until the loss is repaired or declared.
- **Cause:** A chain reported only the number of its unreadable bytes, so no record of a run counted while that was above zero.
- **Rejected:** Keeping that number in the record. Damage comes in whole blocks, so after one block is repaired, a damaged block of this run would give the same number, and the run would be called `equal`. A watching service has that gap between two of its checks.
- **Fix:** A server that lacks no more than any other also reports a digest of its missing ranges. A run's record has that digest if it was the same before and after the comparison, and counts while it stays so.
- **Test:** `TestSyncComparesARunOnlyOnceForTheSameForeignDamage`. The tester's script exits with 0.
- **Cost:** One request to each chain after a comparison, only during such damage. Each run is still compared once for each change of it, and in each pass with servers of v0.6.
