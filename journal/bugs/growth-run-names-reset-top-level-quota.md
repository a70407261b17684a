# Run names displaced top-level prefixes, and reset their quotas

- **Found by:** a model that tested growth.
- **How it showed:** With 9,000 prefixes of nine runs each, `usage` omitted 3,878 prefixes. One that had reached its quota got it again after a restart.
- **Cause:** A full table dropped children of the node that had the most, which was the root.
- **Fix:** It drops second-level names, unless the top-level ones take over half of the table. A name with a quota is pinned. If a quota is set on a name that may have been dropped, or a checkpoint of v0.6 has
  lost top-level prefixes needlessly, the server counts its indexes again. The checkpoint's format is unchanged. An overflow frees an eighth of the table, since each one sorts all prefixes.
- **Rejected:** Totals in the catalog would be exact for every run, but put a write on each batch's path, and `usage` would grow without a bound.
- **Cost:** During such a count, `usage` gives lower bounds. A running server enforces the highest count that it has had; one that restarts meanwhile has only the new count.
- **Tests:** `TestRunNamesDisplaceNoTopLevelPrefixOrPinnedName`, `TestPinnedNameOutlastsInventedTopLevelPrefixes`, `TestCheckpointThatLacksARetainedNameIsCountedAgain`.
