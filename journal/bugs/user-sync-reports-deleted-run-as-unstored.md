# `sync --runs` called a stored run unstored while it was deleted

- **Found by:** a model acting as a tester.
- **How it showed:** During `rm -r` the service logged refusals, and then "deleted before it was stored".
- **Cause:** Any change of the tree started another attempt.
- **Fix:** While watching, a stored run's own directory that has fewer files, none of them changed, gets one notice and no attempt. Its list would refuse it anyway.
- **Test:** `TestSyncRuns/deleted_after_it_is_stored`.
- **Cost:** None.
