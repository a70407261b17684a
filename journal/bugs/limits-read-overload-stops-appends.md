# Reads beyond a chain's capacity stopped its appends

- **Found by:** a model acting as a tester. It offered small reads at twice the capacity for 10 s, beside 200 appends/s. The appends' p99 was 3 to 89 s, some failed, and epochs changed.
- **Cause:** Nothing bounded the runnable reads of a server, so replication and heartbeats waited behind them. Clients sent each late read to a second member, although the first still served it.
- **Fix:** A server admits 8 reads per processor in each round of its scheduler, and leaves the rest in the sockets. A client does not hedge a read whose wait the member's queue explains. See [read-pacing.md](../read-pacing.md).
- **Test:** `TestBusyServerDefersReadsAndListingsButNoWriteOrHeartbeat` in internal/wire/transport, `readpacer_test.go` in internal/base/admission, and `TestQueuedReadsGetNoHedge` in client.
  The tester's script gave a p99 of 0.27 to 0.35 s in three runs, with no failed read and the full goodput.
- **Cost:** None that three runs could tell from noise: the median read rates changed by +4% and -1%. A read at a member that stops while it has a queue is hedged later by that queue's latency.
