# connector-3: with a wildcard marker, `sync` added a second run to a finished one

- **Found by:** a model acting as a tester.
- **How it showed:** Both runs were stored under one name, with exit code 0.
- **Cause:** The check looked up the pattern as a literal name.
- **Fix:** `sync` lists the stored markers, and fails if the directory has none of them. An `append` token cannot list, so the bug remains for it.
- **Test:** `TestSync/marker_of_another_run`.
- **Cost:** With a wildcard marker, the start needs one listing, and so every chain.
- **Failed attempts:** None.
