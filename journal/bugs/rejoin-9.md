# rejoin-9: a registry node that was killed twice during its join could stay unreachable (fixed)

- **Found by:** `TestOverlappingRestartsLoseNoEntry/3`, once, on a loaded machine, with seed 18186781300908749856.
- **How it showed:** A node joined, was killed, and resumed. It warned once that it had no leader, and then did not serve for 90 s, while the other two were voters.
- **Cause:** The node was killed before its learner had a snapshot. Its next process proposed that learner's removal, and was killed with the leader. The learner then resumed, and the next leader sent it
  a heartbeat before it committed the removal. Three things kept the learner from noticing:
  1. A learner has no election timeout, so `Leader()` stayed set, and `waitForExclusion` probed the others only without a leader.
  2. A member without a membership opens no Raft stream, which would have got 410.
  3. etcd 3.7.5 answers a removed member's POST with 500 instead of 403: `HTTPError.WriteTo` returns an error, so it does not match rafthttp's `writerToResponse`.
- **Wrong guesses:** a learner that cannot recover without its first snapshot, a leader stuck in `StateSnapshot`, and a hang in `closeEtcd`. 308 rounds that killed all nodes up to 250 ms after a join's start all passed.
  Replaying the seed's schedule showed a further start of 130 ms, which had logged nothing. With that start added, 3 of about 165 rounds hung, and the others logged `rejected Raft message from removed member`.
- **Fix:** Only a linearizable read, once per second, counts as proof of membership. Otherwise the node asks the others, whatever kept it from catching up, and rejoins if they do not list it.
  If they do, it warns and waits, since a restart would abort a long snapshot.
- **Test:** `TestResumedLearnerRejoinsAfterItsRemoval` and its mutant. The same random rounds then passed 223 times.
- **Cost:** One read index per node and second.
