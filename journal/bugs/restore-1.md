# restore-1: an older version of a segment counted as a complete copy

- **Found by:** a model acting as a tester. 785233b has it too.
- **How it showed:** Backups of two running servers were copied over their data directories, whose newer catalogs and indexes stayed. `undrain` reported both as complete, `declare-lost server` accepted the third,
  and 10 blobs with 3 copies then read `data lost` (O16, R14).
- **Cause:** The backup's segment was open in a spare file, so it was longer than the closed one, with old content in place of the later batches. The check of the files and recovery only looked for a file
  that is too short, and trimming then truncated it to its extent without reading it.
- **Fix:** A cataloged segment is scanned if it is longer than its extent, and either has a footer or is cataloged as the whole file. The check of the files does so before the server counts as a copy.
  Trimming does so before it changes the file, which covers recovery. It then removes the old content that follows the last intact batch, so the file is too short, and the next process finds the damage even if
  the catalog has not recorded it. A repair in place trims such a file first, because a concurrent trim would truncate the repaired batches.
- **Test:** `internal/storage/backup_test.go`, with both kinds of catalog row. Each of its six tests fails without the fix. The tester's script now reads all 10 blobs.
- **Cost:** One scan of each such segment per start until it is trimmed, and one by the trim. That includes a segment whose truncation a power loss has reverted. A repair in place measures the file once more.
- **Limits, by the code and not reproduced:** A copy with a hole whose size is right after trimming is like any silent corruption, unless a scan found it while the file was untrimmed and cataloged, and the catalog recorded that.
  It takes a backup that the writer overtook, or one of a half-written last batch. A segment that the running process has not cataloged yet is not scanned if its disk returns with an older version.
