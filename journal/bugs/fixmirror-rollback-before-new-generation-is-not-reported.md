# A rollback to before a new generation was reported only as "superseded"

- **Found by:** a model, acting as a tester.
- **How it showed:** `status` and `verify` exited with 0 for a site that had been started from copies older than `enable --new-generation`.
- **Cause:** The session ended at the later generation, before any comparison.
- **Fix:** A later generation that has a map and no parent was once named by the cluster. If the registry confirms that the map still names the earlier one, the agent reports that the cluster is behind.
- **Test:** `TestR34RollbackToBeforeTheStartOfAGenerationIsReported`.
- **Cost:** While a session fails for its configuration, each attempt makes a few more listings. The agent's keys must open the later generation.
