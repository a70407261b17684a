# backup-3: a temporary read error makes a server delete a restored segment (open)

- **Found by:** a model acting as a tester of the fix of [trim-1](trim-1.md), which is incomplete. A build without that fix has it too.
- **How it showed:** After the steps of trim-1, reads of the restored file failed for 8 s. The file was deleted, and 2 of 6 blobs were readable.
- **Cause:** From the code, `hasLaterBatch` takes unread bytes for the absence of a batch, and `switchSegment` deletes a whole-file segment that is longer than its row. So does archiving.
- **Fix:** None was tried, for lack of time to test one. Unread bytes should count as shared, and such a file should be left to reclamation.
- **Test:** `backup_read_error_deletes_restored_segment.py` in test/knownbugs, expected to fail.
