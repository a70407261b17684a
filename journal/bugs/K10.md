# K10: an emptied registry disabled the last-copy check

- **Found by:** the developers, who had recorded the gap in journal/operator-safety.md.
- **How it showed:** During a rebuild, `--format-only` formatted a server that had the last copy.
- **Cause:** An empty registry was taken for a new cluster.
- **Fix:** An empty registry defers the format, as an unreachable one does. A new chain passes the check as soon as the map exists, because it has no epoch.
- **Test:** `TestFormatWaitsWhileTheRegistryIsEmpty`.
- **Cost:** The servers of a new cluster listen only after `init-registry`.
- **Failed attempts:** None.
