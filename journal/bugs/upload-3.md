# upload-3: `sync --watch` joined a run that finished after its start

- **Found by:** a model acting as a tester.
- **How it showed:** With a wildcard marker, both runs were stored under one name, with exit code 0.
- **Cause:** The stored markers were listed only at the start, and a token that may list ignored the reservation in `NAME/.sync-marker`.
- **Fix:** They are listed again before names are bound, and the reservation binds every token.
- **Test:** `TestSync/other_run_after_the_start` in test/cli.
- **Cost:** One more listing, which needs every chain. With any token, a marker that is renamed after names began to be bound needs its old name back, or another `NAME`.
- **Failed attempts:** None.
