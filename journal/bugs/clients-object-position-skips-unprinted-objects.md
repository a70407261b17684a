# A corrected `--include` silently missed the objects that a position had passed

- **Found by:** a model acting as a tester.
- **How it showed:** `ls --follow --include done --position-file` printed nothing. With `DONE` and the same file it never printed the existing markers.
- **Cause:** A position of objects is a cursor in each chain's log, so it also covers what was not printed.
- **Fix:** The file has its `--include` and `--since`, and a wider selection is refused.
- **Test:** `TestPositionOfObjectsRefusesAWiderSelection`, `TestStreams`. The tester's script exits with 0.
- **Cost:** An added pattern needs a new file. One of v0.6 has no selection, and takes the next run's.
