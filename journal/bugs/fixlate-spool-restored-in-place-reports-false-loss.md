# A spool that is restored over its own files reports a false loss

- **Found by:** a model acting as a tester of the fixes to streams.
- **How it showed:** A backup of a running writer's spool was restored with `cp -a backup/. spool/`. `stream` and every later plain `cat` failed with `data lost`. v0.6 does not have this bug.
- **Cause:** `cp` keeps the inode and creation time of the marks, so the shorter segment counts as truncated.
- **Fix:** None. A ctime after the mtime would show the restore, but also follows a `chown`. A real truncation would then make `next frame` go back, which is worse. A restore into an empty directory works.
- **Also rejected, on paper:** The newest segment's mtime in the marks. It would miss a plain `cp`, and a restore that leaves later segments of the original in place. Such a restore does overwrite frames that the spool had synced, and leaves the same bytes as a truncation.
- **Test:** The tester's script, which fails.
