# connector-3: with a wildcard marker, `sync` added a second run to a finished one

- **Found by:** a model acting as a tester.
- **How it showed:** Both runs were stored under one name, with exit code 0.
- **Cause:** The check looked up the pattern as a literal name. The first fix lists the stored markers, which an `append` token cannot do.
- **Fix:** [The list of a run](../run-identity.md) may be stored only under an empty `NAME`. A new request tells an `append` token whether an exact directory has any object.
- **Test:** `TestAppendTokenKeepsRunsApart` in test/cli. It fails on the earlier code.
- **Failed attempts:** Binding the marker's path with an idempotency key covered only runs that had done so themselves. Matching the pattern on a server was rejected: `done-[a-m]*` would list every name, one bit per request.
