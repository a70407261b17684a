# A server of v0.6 would have made a restored cluster look rolled back

- **Found by:** a model that read the fix of [offsite-1](offsite-1.md), before any release had it. It was not run on real processes.
- **Cause:** That fix added `quota_bytes` to a gap in the map, without a new format. A server of v0.6 encodes its copy without the field, so one version of the map had two contents.
  The mirror's agent takes that for a rollback, stops its uploads and makes `status` fail with `data lost`. A server takes it for a fork, and commits a merged map.
- **Fix:** The three comparisons of two maps with one version ignore the field, which is only a lower bound for quotas.
- **Test:** `TestCopyOfV06WithoutQuotaBytesIsNoRollback`.
- **Cost:** None. A server that got its map from one of v0.6 counts only the copied bytes, as v0.6 does.
