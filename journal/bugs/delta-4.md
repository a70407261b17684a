# delta-4: both branches of a forked map add a chain with one ID (open)

- **Found by:** a model acting as a tester.
- **How it showed:** The registry was rolled back across `add-chain`, and other spares were added as a chain before a server had restored the map. The receipts of the first chain became `unavailable`, and `rebuild-registry` refused. Their bytes stay on disk.
- **Cause:** The merge of two branches compares only their numbers of chains.
- **Fix:** None. Start the servers before you add a chain to a restored registry.
- **Test:** `delta_rollback_forks_chain_id.py`, which is expected to fail.
- **Cost:** None.
- **Failed attempts:** None was built. File names contain the chain's ID, so neither chain can be renumbered once it has receipts.
