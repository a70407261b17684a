# fence-5: Slow syncs of the registry kept a broken chain down (partly open)

Found by a model acting as a tester. With 1 s per sync and a killed member, 4 of 6 runs had no append in 60 s. 785233b needed about 4 s.

**Cause.** The write check of [ledger-2](ledger-2.md) had to be answered within 1.5 s. A commit takes effect after its timeout too, but a late check
achieved nothing, and its hedges delayed the next attempt.

**Fix.** The check of a required change waits for 4.5 s (see [hedge-1](hedge-1.md)). It applies to the same proposals as before.

**Rejected.** Skipping the check for a stopped member would end the reads that the others still serve at the quota, and would not help for a silent member.
Ignoring a timeout would seal a chain whose registry hangs at its first write.

**Test.** `TestP5EpochChangesWhileRegistryWritesExceedTheCommitTimeout`. The tester's script, on an overloaded machine:

| Sync | Before | After | 785233b |
| --- | --- | --- | --- |
| 0.8 s | | 5.9 to 6.7 s (3 runs) | 1.7 to 5.3 s (3) |
| 1.0 s | 7.2 to 36.1 s (4) | 6.8 to 9.7 s (10), none in 30 s (2) | |
| 1.0 s, member paused | 11.2 and 18.9 s, none (1) | 11.2 s (2), none (1) | 6.5 and 10.3 s, none (1) |
| 1.2 s | | 6.7 to 13.1 s (9), none (2) | 1.5 to 6.7 s (10), none (1) |

**Cost.** A proposer whose check is refused or lost retries after 4.5 s instead of 1.5 s. With slow syncs, a failover takes about 4 s longer than in 785233b.

**Remainder.** In each run without an append, the commit and all later reads timed out. In the two whose registry logs were read, one of them of 785233b, the nodes had lost
their leader and elected none: a sync then exceeds the election timeout of 0.5 s. The check's writes may make that likelier; the runs are too few to tell.
A longer election timeout was not tried, because it delays every failover of the registry.
`fence_slow_registry_sync_blocks_epoch.py` showed it in one of three runs.

**Cause of the remainder.** The hedges of one slow write made the leader lose its quorum, and [are gone](suspect-slow-registry-keeps-seal-provisional.md). With 1.6 s per sync, the script had no append in 60 s in 3 of 8 runs before that,
and 6.3 to 12.8 s in the others. After it, 8 of 8 runs took 3.1 to 5.2 s. A leader that fails for another reason is still not replaced: a voter syncs its vote before it answers, and the candidate gives up after at most 1 s.
etcd has no way to change that timeout while it runs.
The script therefore now pauses each registry node for 2 s first, and had no append in 60 s in 3 of 3 runs.
