# A foreign directory stopped the mirror

- **Found by:** a model, acting as a tester.
- **How it showed:** The store's root got a directory that the service could not read. The agent's next start, `mirror verify` and `mirror read` exited with `permission denied`.
- **Cause:** Every search for generations listed each directory of the root.
- **Fix:** With a known cluster, only its directory is listed. Otherwise a refusal is an error only if no mirror is found.
- **Test:** `TestForeignAndEmptyDirectoriesAreNoGenerations`.
- **Cost:** None.
