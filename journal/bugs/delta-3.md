# delta-3: a repeated `sync --marker` failed on older servers

- **Found by:** a model acting as a tester.
- **How it showed:** With servers of 785233b, a repeat, a dry run and a resumed pass exited with 11.
- **Cause:** The check of the stored names asked for a count of copies, which it discarded and those servers cannot give.
- **Fix:** It compares only the content.
- **Test:** `TestRepeatedSyncNeedsNoCountOfCopies`.
- **Cost:** None.
- **Failed attempts:** None.
