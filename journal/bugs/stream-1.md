# stream-1: after a stall of its source, `sync` ignored the marker for ten times as long

- **Found by:** a model acting as a tester. 785233b has it too.
- **How it showed:** After a FUSE filesystem had been paused for 8 s, `sync --watch --marker` stored the marker 78 s after it was written.
- **Cause:** The pause after a failed survey was 10 times its elapsed time, without a bound. The flush interval had the same formula, and the content scan a factor of 40.
- **Fix:** Each pause is at most 10 s. The content scan adds 1 s per 10 MiB of the file.
- **Test:** `TestStalledSurveyDelaysTheNextOneByABoundedTime` in internal/ops/ingest. It fails without the fix. The other two pauses have no test. The tester's script measured 10.1 s.
- **Cost:** If a survey takes over 1 s and keeps failing, as for an unreadable file in a large tree, surveys take a larger share of the time.
- **Failed attempts:** None.
