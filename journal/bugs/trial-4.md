# trial-4: `--server --epoch` ignored `--cluster-id`

- **Found by:** a model acting as a tester, in the first version of that option.
- **Cause:** A direct view fetches no map, and only the map was compared with the pinned ID.
- **Fix:** With a pinned ID, it first asks that server for its cluster.
- **Test:** `TestDirectViewChecksThePinnedCluster`.
