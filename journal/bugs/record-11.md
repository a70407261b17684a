# record-11: A returning server stopped its chain while the registry was full

Found by a model acting as a tester. The members were sealed for its admission, and the commit failed with `database space exceeded`.

**Cause.** A proposer checked only that the registry could be read.

**Fix.** Before an optional change the proposer appends the current epoch again. That stores nothing, but etcd charges a transaction for its
larger branch (`costTxn`), so it is refused like the commit. Unlike a query of the alarm, it needs no connection to every node.

**Test.** `TestP5OptionalChangeWaitsWhileTheRegistryRefusesWrites`.

**Cost.** One more registry transaction per optional change. A registry that fails between this check and the commit still stops the chain
until it returns: a seal cannot be undone, because the commit may have succeeded.
`TestChainServesIfTheRegistryFailsDuringAnOptionalChange` with `-open-bugs` shows that remainder.

## The remainder has no fix in this format

Once the proposer has sent its commit and got no answer, the members cannot tell three states apart: the commit is lost, it is stored, or it will be stored later.
A refusal is no evidence either, because etcd applies a transaction that exceeds its quota and then returns the error. The chain could go on in one of three ways.

**It resumes the sealed epoch.** This was added to the random model of R1, R2 and R7 to R13, with the strictest guard that the members can check or be given:
every member is the named process, was sealed by this proposer and has adopted nothing, no other proposal runs, and the registry has no newer epoch at that moment.

| Variant | Result |
| --- | --- |
| The present rules | No violation in 100,000 traces |
| Resume, while the commit stays in flight | Seed 172: a read in an older epoch (P4). With that check off, seed 545: a final seal cuts an acknowledged record (P1) |
| Resume, and the commit is dropped | No violation in 100,000 traces, with 11,434 resumptions |

So resuming is safe only with the knowledge that the outage withholds.

**It serves the proposed epoch without the registry** (not built). If the commit was lost, a later proposer fences the old epoch through one member. If that has an old or empty disk, or was declared lost,
nothing tells it of the proposed epoch. It commits another one with that number, and the receipts of the first are in no history.

**It commits first, and seals afterwards** (not built). The new epoch then has a provisional seal, which only another epoch makes final. That change has the same window. Between the two, an outage stops keys, names and listings instead.

What would work is a seal that is final only on the members' word, with the next projection recording it. Every reader of a projection would have to learn that, also clients, the mirror and restores,
and v0.6 takes every final seal at its word. It would not help a required change, which needs the registry anyway. The window lasts from the seal to the commit of an optional change.
