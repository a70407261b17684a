# upload-12: `sync` checked only one of several markers

- **Found by:** a model that read the code.
- **How it showed:** A tree with `done-1` and `done-2` joined a finished run that had another `done-1`, with exit code 0.
- **Cause:** Only the last match of the wildcard was compared with its stored object.
- **Fix:** Every match is.
- **Test:** `TestSync/other_run_with_several_markers` in test/cli.
- **Cost:** Two sequential lookups per marker, with that of upload-6.
- **Failed attempts:** None.
