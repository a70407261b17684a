# sync-after-restore: `sync` called lost files equal

- **Found by:** a model that tested a restore from the mirror, for `--runs`. A model that reviewed the fix found the same in the older `sync --watch` without a marker, also after its restart.
- **How it showed:** A run that the mirror lacked was `equal` with exit code 0, and was never stored again. `compare` did fail.
- **Cause:** Both trusted a local record that named only the cluster ID, which a restore keeps.
- **Fix:** The records also name the map's gaps, lost ranges and waived epochs, so each declared loss has every file compared once more. A watching `--runs` reads the map each minute.
- **Rejected:** A lookup of the marker. A run's names are on several chains.
- **Left:** `--watch` without `--runs` or a marker reads the map only at its start.
- **Test:** `TestSyncStoresAgainWhatARestoreHasLost`. A watching `--runs` was tried once by hand, and stored the run again. That takes 90 s, so it has no test.
