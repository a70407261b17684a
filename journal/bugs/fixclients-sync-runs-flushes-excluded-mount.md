# A hung mount outside every run kept `sync --runs` from exiting

- **Found by:** a model acting as a tester.
- **How it showed:** The run was stored, and the process never ended.
- **Cause:** The one task that flushed opened every mount below the root, and the exit waited for it.
- **Fix:** Only mounts that may have selected files are flushed, each by a task that nothing waits for.
- **Test:** `TestOnlyMountsOfRunsAreFlushed`.
- **Cost:** None.
