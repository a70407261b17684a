# fence-5: Slow syncs of the registry kept a broken chain down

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

## The election

| Option | Result |
| --- | --- |
| A longer election timeout | Not built: every failover of the registry would take 2 to 4 s or more, and a restart of all nodes six times that |
| A longer one on a single node | Not built: that node ignores votes for as long after its last leader, and a fast candidate keeps resetting its timer |
| Restart etcd with a longer timeout once elections fail | Not built: a stop and a start take over ten of the slow syncs |
| A long timeout, and a failure detector that sends `MsgTimeoutNow` | Not built: it bypasses Raft's pre-vote, and repeats the library's detection |
| **Slow the ticker of a candidate whose term is not the first since the last leader** | Chosen |

**Fix.** Such a candidate waits 5 to 10 s for its votes instead of 0.5 to 1 s. Followers, pre-candidates and leaders keep their speed. Pre-vote lets a term rise only with a quorum,
so an outage alone slows nothing. etcd does not export its ticker, so `findRaftClock` reads two fields by reflection, and a test fails if an upgrade of etcd changes them.

**Result** of the script, on three shared cores. The time is from the kill of a member to the next receipt.

| Sync | Before | After |
| --- | --- | --- |
| 1.0 s | | 3.8 s |
| 1.6 s | None in 60 s | 6.2, 7.4 and 7.4 s |
| 2.5 s | | 12.3 s |
| 4.0 s | | 22.3 s: an election and an epoch change are about six syncs in sequence |

**Tests.** `TestOnlyACandidateAfterAFailedElectionTicksSlowly` and `TestRaftClockIsThatOfTheServer`. The script stays among the fixed bugs of `test/knownbugs`.

**Cost.** Each node reads its Raft status 20 times per second. If two elections in sequence split the vote between the only two nodes that run, the third starts after 5 to 10 s.
