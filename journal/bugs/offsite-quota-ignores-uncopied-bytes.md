# offsite-1: during a restore, a quota did not count the bytes that were not copied yet

- **Found by:** a model acting as a tester.
- **How it showed:** A prefix at its quota of 8 MB wrote another 8 MiB after its site was restored, before the copy from the mirror had begun.
- **Cause:** A server counts only the logs that it holds, and admits writes against that lower bound.
- **Fix:** Each checkpoint of the mirror has every chain's bytes by quota. A restore puts them into the chain's gap in the map, where a scoped token does not see them.
  A server counts the restored logs only once it has copied all of them, and until then adds that figure to its count of the later logs. None of the script's 8 appends then succeeded.
- **Rejected on paper:** The higher of the figure and the count lets a prefix below its quota write the whole quota again. A second count for the later logs
  would start from zero at each restart. Mirroring the whole table of usage needs a new object and a new request. Refusing all writes would stop the instruments for days.
- **Test:** `TestQuotaCountsTheMirroredBytesOnceDuringARestore` and `TestScopedMapHasNoUsageOfOtherLabs`. The script stays in test/knownbugs, for the path through the agent.
- **Cost:** The checkpoint and the map each have an optional field, of up to 4,096 figures. With quotas, `usage` shows only the new writes until the copy is complete.
  The figure is as old as the checkpoint. A quota that is set after that, or whose checkpoint is from v0.6, counts only the new writes meanwhile.
