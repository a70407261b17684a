# ledger-1: a large append on a slow link left its chain read-only

- **Found by:** a model acting as a tester. With 8 Mbit/s on every server and a restart of the tail, the next append took 21.6 s. With 2 Mbit/s on the head alone, none succeeded in 70 s.
- **Cause:** A commit had 10 s and a seal's fill 5 s, however many bytes were arriving. The proposer then omitted every member that lacked the batch, and each later proposal started the same copy.
- **Fix:** There are three parts.
  1. A seal omits over 64 KiB that a witness lacks, since that has no receipt. It is the seal that this witness's report alone would give.
  2. A member reports that the next batch is arriving. After 10 s without a commit, two members without that link form an epoch. If there are none, the epoch lasts while bytes arrive, and a server that was removed for this waits.
  3. While fewer than two members have an extension, the proposer waits as long as a member reports that it is fetching. Repeated requests share one transfer.
- **Test:** The four tests in `test/rules/slow_link_test.go`. The script's append took 3.1 s after the restart, and 10.0 s with the slow head.
- **Cost:** Two optional heartbeat fields. An epoch change discards large uncommitted batches, which their clients send again. If all links are slow, a large append first removes one member in vain, and the chain has two copies until it ends.
- **Rejected not built:** Only extending the timeouts. One slow server could then hold up two fast ones without bound.
- **Remainder:** A log commits in order. With 3 Mbit/s on every server, an append of 8 MiB succeeded after 43 s, and a small one waited 29 s behind it. The script now shows that. With 8 Mbit/s and two such writers, one waited 18.5 s. Only a limit on the size of a blob by link speed, or a blob in several batches, would avoid it.
