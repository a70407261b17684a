# backup-3: a temporary read error made a server delete a restored segment

- **Found by:** a model acting as a tester of the fix of [trim-1](trim-1.md), which was incomplete. A build without that fix has it too.
- **How it showed:** After the steps of trim-1, reads of the restored file failed for 8 s. The file was deleted, and 2 of 6 blobs were readable.
- **Cause:** `hasLaterBatch` took unread bytes for the absence of a batch, and `switchSegment` deleted a whole-file segment that was longer than its row. So did archiving.
- **Fix:** One function, `removeSegment`, deletes or recycles a file, and [measures it first](../stamps.md). A longer one is left to reclamation. Only the writer or a footer permits a truncation.
- **Test:** `TestRestoreAfterAReadErrorKeepsALongerSegment`, `TestArchivingKeepsALongerSegment`, `TestRecoveryIndexesTheRestOfAnySegment` and `TestReplacedSegments` fail without the fix.
  The tester's script read all 6 blobs.
- **Cost:** One `fstat` per deletion. Recovery measures every segment of an incomplete log.
