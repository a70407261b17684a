# restore-1: an older version of a segment counts as a complete copy (open)

- **Found by:** a model acting as a tester. 785233b has it too.
- **How it showed:** Backups of two running servers were copied over their data directories, whose newer catalogs and indexes stayed. `undrain` reported both as complete, `declare-lost server` accepted the third,
  and 10 blobs with 3 copies then read `data lost` (O16, R14).
- **Cause:** The backup's segment was open in a spare file, so it was longer than the closed one, with old content in place of the later batches. The check of the files and recovery only looked for a file
  that is too short, and trimming then truncated it to its extent without reading it.
- **Fix:** None is included. An attempt scanned each cataloged segment that is longer than its extent and has a footer or is a whole file, in the check of the files and before trimming.
  It passed the script and 500 new seeds, but the fixed seeds and `test/rules` did not finish in time. A scan in the check of the files alone is not enough, because recovery trims the file first.
- **Test:** `restore_overwritten_segment_counts_as_complete.py` is expected to fail.
- **Cost:** None.
