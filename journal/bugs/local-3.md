# local-3: `sync --marker` did not sync the filesystem while a file was open

- **Found by:** a model acting as a tester of the fixes.
- **How it showed:** After a power loss it stored an emptied file and the marker.
- **Cause:** The fix of connector-1 synced only after a survey that found no writer.
- **Fix:** The gate syncs up to once a second while the marker exists. Not covered: a marker that appears during an outage of the cluster, and filesystems mounted inside the directory.
- **Test:** `TestPowerLossOfTheClient/marker`.
- **Cost:** One sync of the filesystem each second between the marker and the end of the run.
- **Failed attempts:** None.
