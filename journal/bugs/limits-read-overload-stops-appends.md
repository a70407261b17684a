# Reads beyond a chain's capacity stopped its appends

- **Found by:** a model acting as a tester. It offered small reads at twice the capacity for 10 s, beside 200 appends/s. The appends' p99 was 3 to 89 s, some failed, and epochs changed.
  After the first fix, a rerun of its script still gave 3 to 15 s.
- **Cause:** Nothing bounded the runnable reads of a server, so replication and heartbeats waited behind them. Clients sent each late read to a second member, although the first still served it.
  The first fix paced only a read's arrival. Most of its work follows its confirmation, which released all its reads at once: 100 to 280 ms of work, which delayed the other members' confirmations in turn.
- **Fix:** A server admits 16 reads per processor in each round of its scheduler, and leaves the rest in the sockets. Confirmed reads pass that pacer again, before new ones.
  A client does not hedge a read whose wait the member's queue explains. See [read-pacing.md](../read-pacing.md).
- **Test:** `TestSlowConfirmationReleasesItsReadsInRounds` in internal/server/tail, `TestBusyServerDefersReadsAndListingsButNoWriteOrHeartbeat` in internal/wire/transport,
  `readpacer_test.go` in internal/base/admission, and `TestQueuedReadsGetNoHedge` in client.
  The tester's script gave a p99 of 0.12 and 0.19 s on 4 cores, and 0.14 and 0.15 s on a quiet 32-core machine, with no failed read and the full goodput.
- **Cost:** None that could be told from noise. A read at a member that stops while it has a queue is hedged later by that queue's latency.
