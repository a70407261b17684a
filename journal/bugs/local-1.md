# local-1: the marker of a cancelled format later formatted a mount point

- **Found by:** a model acting as a tester of the fixes.
- **How it showed:** The old log disk was mounted over the marked directory. A later start without that mount formatted it, and declared the intact disk lost.
- **Cause:** The fix of runbook-1 left the hidden marker valid.
- **Fix:** A deferred format marks every directory, and a cancellation removes the visible markers. A marker counts only while the archive disks have theirs. Without archive disks nothing records the cancellation: the format then follows the last-copy check, and marks no disk lost.
- **Test:** `TestLogDiskReturnsAfterAFormatWithoutTheRegistry`.
- **Cost:** None.
- **Failed attempts:** None.
