# transfer-4: the marker of a cancelled format formatted a mount point

- **Found by:** a model acting as a tester.
- **How it showed:** At a start with no disk mounted, the server formatted the log's mount point and repaired into it.
- **Cause:** An archive directory that was empty, unreadable or hung did not contradict the log's marker.
- **Fix:** An empty log directory's marker counts only if every archive directory has one too.
- **Test:** `TestMarkerOfAnEmptyLogDiskNeedsThoseOfAllArchiveDisks`.
- **Cost:** If an archive disk is absent at the start after a deferred format, `--format-only` had to be repeated, until the fix of [guard-1](guard-1.md).
- **Failed attempts:** None.
