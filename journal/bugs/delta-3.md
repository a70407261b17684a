# delta-3: a repeated `sync --marker` failed on older servers

- **Found by:** a model acting as a tester.
- **How it showed:** With servers of 785233b, a repeat, a dry run and a resumed pass exited with 11.
- **Cause:** The check of the stored names asked for a count of copies, which it discarded and those servers cannot give. A dry run required the count too.
- **Fix:** The check compares only the content, and so does a dry run after `unavailable`.
- **Test:** `TestRepeatedSyncNeedsNoCountOfCopies`.
- **Cost:** A dry run reads a stored file twice on older servers, and waits for two timeouts in an outage.
- **Failed attempts:** None.
