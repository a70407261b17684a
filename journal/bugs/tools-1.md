# tools-1: with `--include`, an unreadable subdirectory was skipped

- **Found by:** a model acting as a tester.
- **How it showed:** `sync` stored the marker and `compare` exited with 0, although a directory whose `lstat` failed held a selected file.
- **Cause:** The filter applied its file rules to an entry of unknown type, and the implied `- **` dropped it with its error.
- **Fix:** Such an entry counts as a directory, unless it has vanished.
- **Test:** `TestEntryOfUnknownTypeIsNotExcludedAsAFile`.
- **Cost:** An excluded file whose `lstat` fails now fails the command.
- **Failed attempts:** None.
