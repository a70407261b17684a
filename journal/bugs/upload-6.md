# upload-6: overlapping `sync` commands merged their runs

- **Found by:** a model acting as a tester.
- **How it showed:** One run finished during the last pass of another with the same `NAME` and marker, and both exited with 0.
- **Cause:** The stored marker was examined only before that pass.
- **Fix:** Before it binds names, `sync` appends the marker's modification time to `NAME/.sync-marker`, with an idempotency key for the marker's path. A run with another time exits with 5 and names nothing. A state file per name and directory keeps the times of earlier attempts, so a rewritten marker continues its own run. The stored marker is also examined after the pass, for `put -r` and earlier releases, which reserve nothing.
- **Test:** `TestSync/other_run_during_the_last_pass`, `unfinished_run_keeps_its_name` and `stored_reservation`, the format's fixture, in test/cli.
- **Cost:** One lookup per marker, and two small blobs per run, which need a chain with space. If an unfinished run's marker gets another time, and its state is lost or its directory moves, it needs the old time back or another `NAME`.
- **Remainder:** Markers with equal paths, bytes and times still count as one run (`upload_runs_with_equal_markers_merge.py`).
- **Failed attempts:** None.
