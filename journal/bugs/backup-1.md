# backup-1: a segment that was closed during its backup counted as a complete copy

- **Found by:** a model acting as a tester of the fix of [restore-1](restore-1.md), which was incomplete. A build without that fix has it too.
- **How it showed:** The copy had zeros in place of some batches, and no footer. It was restored on two servers, `declare-lost server` accepted the third, and 4 or 5 blobs read `data lost`.
- **Cause:** `mayBeOlderVersion` accepted a file of exactly the cataloged length, and a longer one without a footer whose row was not `isWholeFile`.
- **Fix:** The catalog records a [stamp](../stamps.md) of each segment and pack. The file check scans a file with another stamp, and the server is no complete copy until then.
- **Test:** `TestSegmentThatWasClosedDuringItsBackupIsDamaged`, `TestReplacedPackIsVerified`, `TestR14ServerIsNotCompleteUntilItsCopiedFilesAreRead` and `TestReplacedSegments` fail without the fix.
  The tester's script read all 10 blobs in both of its modes.
- **Cost:** After a restore, a copy or a catalog rebuild, a server reads the affected segments before it counts as a copy.
