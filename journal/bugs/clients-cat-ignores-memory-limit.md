# `cat` sorted 262,144 blobs in memory whatever its limit

- **Found by:** a model acting as a tester.
- **How it showed:** In a cgroup of 64 MiB, `cat` of 200,000 blobs was killed.
- **Cause:** Only its buffers followed the limit.
- **Fix:** Below 1 GiB, so does the number of blobs in memory, down to 16,384.
- **Test:** `TestSortedBlobsFollowTheMemoryLimit`. The tester's script exits with 0.
- **Cost:** Such a process uses `$TMPDIR` earlier.
