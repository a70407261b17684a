# K24: a cached read could block on a filesystem without `RWF_NOWAIT`

- **Found by:** reading the code. It was not reproduced with a hung disk.
- **How it would show:** An append's lookup waits for a hung archive disk while it holds its claim, as in [K14](K14.md).
- **Cause:** After `EOPNOTSUPP`, the read trusted `cachestat` and called `pread` on the task of the request. `cachestat` also counts pages that are still being read.
- **Fix:** The fallback is gone. On such a filesystem nothing counts as cached, so reads go through the disk's queue, which a request can leave.
- **Test:** `TestNothingIsCachedWithoutNonblockingReads`.
- **Cost:** There (tmpfs, for example), cached reads wait for their turn, and a busy log disk prepares no segment for reuse. Not measured. ext4 is unaffected.
- **Failed attempts:** None.
