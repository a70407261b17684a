# `sync --runs` took a directory that was moved into a run for that run's deletion

- **Found by:** a model that tested the fix for runs that are being deleted. No release had it.
- **How it showed:** A stored run lost files, and gained fewer by the rename of a directory. The service said that it was stored, although those files were stored nowhere.
- **Cause:** A lower count of files and no later change time stood for a subset. A directory's rename changes no time of its files.
- **Fix:** Each remaining directory must also be the same one, at the same path. Keeping every file's version would be simpler, but takes memory for each file of each stored run.
- **Test:** `testDeletedStoredRun`.
