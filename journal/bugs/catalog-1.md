# catalog-1: Pebble panicked after a failed Open

- **Found by:** a model, as a lead. A test that fails each filesystem call of `Open` in turn reproduced it. It was not shown on separate processes.
- **How it showed:** `integer divide by zero` in a compaction, which ends the server.
- **Cause:** `pebble.Open` may start a compaction, and lists its directory afterwards. If that fails, it closes the file cache under the compaction.
- **Fix:** The catalog's error filter hides that error from Pebble, like its write errors. `Open` completes, the instance is closed in order, and the error is returned.
- **Test:** `TestNoCompactionSurvivesAFailedOpen`.
- **Cost:** None.
- **Failed attempts:** A compaction scheduler without a timer did not help, because `Open` itself starts the compaction.
