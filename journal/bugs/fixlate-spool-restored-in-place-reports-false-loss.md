# A spool that is restored over its own files reported a false loss (spool-1)

- **Found by:** a model acting as a tester of the fixes to streams.
- **How it showed:** A backup of a running writer's spool was restored with `cp -a backup/. spool/`. `stream` and every later plain `cat` failed with `data lost`. v0.6 does not have this bug.
- **Cause:** `cp` keeps the inode and creation time of the marks, so the shorter segment counts as truncated.
- **Fix:** Three pieces of evidence, none of which a truncation or a `chown` produces. See the table.
- **Test:** `TestBackupOverItsSpoolEndsWithItsLastWholeFrame`, `TestRestoredSegmentCountsAsStoredOnlyIfItWasDeleted`. The tester's script exits with 0, also with `cp -r`.
- **Cost:** One `stat` and one write of 16 bytes for each sync, one rename for each deleted segment, and one empty file. A disk that rolls a synced inode back, with its time, now looks like a restore. Such a disk could always roll the marks back too.

| Restore | Evidence |
| --- | --- |
| It keeps times, like `cp -a` or `rsync -a` | The marks have the newest segment's mtime at their sync. A segment that is older was put back |
| It sets times, like `cp -r` | No writer modifies `lock`, so its mtime less its creation time is part of the identity, on Linux. A new `lock` gives zero again |
| It brings back a segment that the writer has deleted since | The name of the empty file `deleted-NUMBER` says that its frames were acknowledged. A restore adds names, but removes none |

- **Rejected:** A ctime after the mtime, which also follows a `chown`, so a real truncation would make `next frame` go back. A segment that was created after its successor, as a sign of its earlier deletion: `rsync` creates anew also a segment that it overwrites.
- **What stays `data lost`, rightly:** A restore that overwrites unsent frames which later segments of the original follow. And `cp` of only a segment, without its times, which is a truncation in every byte and timestamp.
