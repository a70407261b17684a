# power-1: a power loss soon after a restart emptied the registry nodes' databases

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** Each node that had rejoined within about 5 s of the power loss panicked at every start, and the cluster stayed down.
- **Cause:** etcd 3.7.5 renames a received database over its own without syncing the directory, and then syncs the new consistent index into the replaced file. After the power loss that file passes for current.
- **Fix:** Before a node resumes its member, it repeats the rename if the received file of the WAL's latest snapshot exists (`installReceivedSnapshot`). The node's `name` file and the removal of discarded data are synced too.
- **Test:** `TestPowerLossThatUndoesTheInstallationOfASnapshotLosesNoEntry` keeps a link to the replaced file and undoes the rename.
- **Cost:** A start reads the WAL up to three more times. A voter that became stale under 785233b stays so until it rejoins.
- **Failed attempts:** None.
