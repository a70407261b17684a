# last-1: a killed `get` of the fsspec module left its temporary files

- **Found by:** a model acting as a tester. It is a regression of the fix of [merge-1](merge-1.md), which stays because that bug returned truncated objects.
- **How it showed:** After SIGTERM and a repeat, the copy had extra `.chainstore-UUID.tmp` files, so `compare` of it exited with 3.
- **Cause:** Only a `finally` block removes those files, and their names are random so that concurrent downloads do not share one.
- **Fix:** The temporary file has no name (`O_TMPFILE`) until it is complete.
- **Test:** `check_killed_download` in test/tools, which fails without the fix.
- **Cost:** None. On NFS and outside Linux the named file remains, as a documented limit.
