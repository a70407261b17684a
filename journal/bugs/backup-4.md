# backup-4: `declare-lost range` omits an object whose index is cached

- **Found by:** a model acting as a tester of the fix of [waiver-1](waiver-1.md), which is incomplete. A build without that fix has it too.
- **How it showed:** A second index of a damaged pack was lost in every copy. `--waive-proof` did not name its object, which was unreadable after a restart.
- **Cause:** From the code, `verifyPack` evicts nothing for known damage, so a peer answers `listLostRuns` from its cache.
- **Fix:** A lookup neither reads nor fills the cache for a pack with known damage. That replaced the eviction, which had to guess when an entry was stale.
- **Test:** `TestIndexOfADamagedPackIsNotCached`.
- **Cost:** Each lookup in such a pack reads its index from the file. The time was not measured.
