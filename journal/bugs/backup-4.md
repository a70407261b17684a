# backup-4: `declare-lost range` omits an object whose index is cached (open)

- **Found by:** a model acting as a tester of the fix of [waiver-1](waiver-1.md), which is incomplete. A build without that fix has it too.
- **How it showed:** A second index of a damaged pack was lost in every copy. `--waive-proof` did not name its object, which was unreadable after a restart.
- **Cause:** From the code, `verifyPack` evicts nothing for known damage, so a peer answers `listLostRuns` from its cache.
- **Fix:** None was tried, for lack of time to test one. `ListLosses` could evict the indexes of the pack.
- **Test:** `backup_cached_index_hides_waived_object.py` in test/knownbugs, expected to fail.
