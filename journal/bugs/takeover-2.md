# takeover-2: `cat --position-file` skipped blobs with a closed stdout

- **Found by:** a model acting as a tester.
- **How it showed:** `cat --position-file PATH >&-` exited with 0, and the next run omitted the blobs that it had read.
- **Cause:** The Go runtime replaces a closed descriptor with a read-write `/dev/null`, so each write succeeded. Only stdin had a check (markers-4).
- **Fix:** `cat --position-file` applies that check to stdout. `>/dev/null` is write-only, and still skips blobs.
- **Test:** `TestReaders/position_follows_output` in test/cli. It fails without the fix. The tester's script passed.
- **Cost:** It also refuses any other read-write `/dev/null`, such as Python's `subprocess.DEVNULL`.
- **Failed attempts:** None.
