# local-3: `sync --marker` did not sync the filesystem while a file was open

- **Found by:** a model acting as a tester of the fixes.
- **How it showed:** After a power loss it stored an emptied file and the marker.
- **Cause:** The fix of connector-1 synced only after a survey that found no writer.
- **Fix:** The gate syncs up to once a second while the marker exists. Since [transfer-1](transfer-1.md), it also does so during an outage of the cluster.
- **Second fix:** It also syncs each filesystem that is mounted inside the directory, unless that lies in an excluded directory.
- **Test:** `TestPowerLossOfTheClient/marker`, and `TestPowerLossOfTheClient/nested_mount`, which fails without the second fix.
- **Cost:** One read of the mount table, and one sync per mount, each second between the marker and the end of the run.
- **Failed attempts:** None.
