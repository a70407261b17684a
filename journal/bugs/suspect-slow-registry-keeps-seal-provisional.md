# A slow registry kept a seal provisional

- **Found by:** a tester (a model), on real processes. It is found-57.
- **How it showed:** Each sync of the registry took 1.6 s, and the member for which a seal waited returned. New keys stayed `unavailable` until the delay ended.
- **First fix, which was not enough:** The change counted as optional, so its write check had 1.5 s. A change that advances a provisional seal now gets the 4.5 s of a required one.
  The script then still failed in 2 of 11 runs, with the chain sealed and plain appends stopped too. The others took 7 to 24 s. Its test had slow writes, but instant reads and no etcd.

etcd's own log showed three more causes:

| Cause | Fix |
| --- | --- |
| The client hedged a slow write, so one append became 8 or 9 Raft entries. The nodes synced that backlog out of step, and the leader stepped down for lack of a quorum. No election ends while a sync exceeds 1 s ([fence-5](fence-5.md)) | The hedge of a write first makes a linearizable read on its node. That waits for the same sync, so the first attempt is answered before the duplicate is sent |
| After a write, etcd commits its database with two more syncs, and reads wait for them. That exceeded the 1.5 s of "read the cluster map version", and each failure added a delay | While the first proposer runs a required change, each request of that server for the map, a revocation list or a projection has 4.5 s |
| The commit waits behind those two syncs of the write check, and had only twice the check's time | It has three times that, from 1.5 to 4.5 s |

- **Result,** on a busy machine: 10 of 10 runs stored the key after 3 to 6 s, and none had an election.
- **Tests:** `TestSlowAppendIsWrittenOnce`, `TestR12SealBecomesFinalWhileRegistryReadsAreSlow`, `TestP5MemberIsRemovedWhileRegistryReadsAreSlow` and `TestR12SealBecomesFinalWhileRegistryWritesAreSlow`.
- **Cost:** Plain appends pause for that one slow commit. A write that passes a hung node takes one more read, and a delay as long as that read, of at most 50 ms.
- **Rejected:**
  - One adaptive timeout for all requests. It would grow during an outage, and delay the skipping of a hung registry node beyond the budget of P5.
  - The longer timeout for every proposer. The second and third would then have a request pending when a registry returns, which their delays exist to prevent.
  - One pending write per node. etcd silently drops a write that it forwarded to a failed leader, so a call must be able to repeat it there.
- **What remains:** Handovers, drains and the return of a third member still wait until the registry writes within 1.5 s. A registry that does lose its leader is fence-5.
