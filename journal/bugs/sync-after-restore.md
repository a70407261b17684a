# sync-after-restore: `sync` called lost files equal

- **Found by:** a model that tested a restore from the mirror, for `--runs`. A model that reviewed the fix found the same in the older `sync --watch` without a marker, also after its restart.
- **How it showed:** A run that the mirror lacked was `equal` with exit code 0, and was never stored again. `compare` did fail.
- **Cause:** Both trusted a local record that named only the cluster ID, which a restore keeps.
- **Fix:** The records also name the map's gaps, lost ranges and waived epochs, so each declared loss has every file compared once more. A watching `sync` reads the map every 20 s and after each outage,
  and then also discards the files that it had bound before the outage. At a start, `equal` also needs the marker's object, which covers a destroyed chain before its restore.
- **Cost:** One lookup per finished run at a start, and one request for the map per watching `Sync`.
- **Rejected:** The marker's lookup alone: it misses a late file, and names on other chains. No record: each start reads the whole disk.
  A lookup of each file: millions of requests, which miss a manifest that was mirrored without its blobs. None was timed.
- **Left:** Until a loss is declared, a run whose marker is readable stays `equal`. `compare` finds it.
- **Test:** `TestSyncStoresAgainWhatARestoreHasLost` and `TestSyncServicesOutlastARestore`. A declared range, a second restore of a site, and a restore while a run is being bound have no test.
