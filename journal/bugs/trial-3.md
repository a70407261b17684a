# trial-3: a registry node resumed from a restore that left its stamp alone

- **Found by:** a model acting as a tester, in the first version of the [stamp](../registry-stamp.md).
- **How it showed:** A backup of an earlier release was extracted over the directories, or only `snap` and `wal` were restored. All nodes became voters on the old data.
- **Cause:** Nothing tied the stamp to etcd's files.
- **Fix:** The stamp's record has the applied index, and a node whose log ends before that does not resume.
- **Test:** `TestNodeWithOnlyItsLogRestoredDoesNotResume`.
- **Rejected:** Comparing the times of etcd's files with each other or with the stamp's. A step of the clock or a `chown` before a power loss would then stop the whole registry.
