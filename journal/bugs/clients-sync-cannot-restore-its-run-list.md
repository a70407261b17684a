# `sync` could not restore its own damaged list

- **Found by:** a model acting as a tester.
- **How it showed:** With one byte of `.sync-run` damaged on every server, each pass exited with 14 and stored no late file.
- **Cause:** The lookup of the list failed before the upload that would restore it.
- **Fix:** `sync` then uploads its saved copy, of which the servers accept only the right bytes. A damaged list that a later one supersedes is skipped; it has no saved copy, so `get -r` still reports it.
- **Test:** `TestRunIdentity/lost_list`.
- **Cost:** None.
