# growth-1: many long names exhausted a server's memory, again at each restart

- **Found by:** a model acting as a tester.
- **How it showed:** 140,000 appends to distinct prefixes of 1,000 bytes got servers with 256 MiB killed 4 times, and 20 more times in 40 s without load.
- **Cause:** Indexes, the head's table of files and the subscribers' recent records were bounded by counts. A pack's estimate ignored names.
- **Fix:** All are bounded in bytes. Recovery divides a segment whose index is too large. See [the decision](../index-memory.md). The script then had no kill.
- **Test:** `TestIndexesOfLongNamesFollowTheMemoryLimit`, `TestFileTableOfLongPrefixesStaysWithinItsMemory`, `TestRecentLogOfLongNamesStaysWithinItsMemory`,
  `TestFullBuilderStaysNearItsMemoryEstimate` and `TestRowsEndOnlyAPackWhoseSegmentsRepeatLongNames`.
- **Cost:** Many distinct names give shorter segments and packs. A head with 256 MiB keeps files open for 16,000 short prefixes instead of 65,536.
