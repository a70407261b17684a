# backup-1: a segment that was closed during its backup counts as a complete copy (open)

- **Found by:** a model acting as a tester of the fix of [restore-1](restore-1.md), which is incomplete. A build without that fix has it too.
- **How it showed:** The copy had zeros in place of some batches, and no footer. It was restored on two servers, `declare-lost server` accepted the third, and 4 or 5 blobs read `data lost`.
- **Cause:** `mayBeOlderVersion` accepts a file of exactly the cataloged length, and a longer one without a footer whose row is not `isWholeFile`.
- **Fix:** None was tried, for lack of time to test one. The second case needs a scan of every file that is longer than its last extent. The first needs a recorded modification time, or a read of the file.
- **Test:** `backup_segment_closed_during_copy_counts_as_complete.py` in test/knownbugs, expected to fail.
