# The backlog of keyed appends

## Problem

After a cut of 10 s at the full peak, keyed appends [needed 39 s](backlog-time.md#other-loads-and-faults), and 10,726 failed. Plain ones need 8 s.
A key has one chain. So each head has a connection of every client, with one append per 1.2 s on each, and no append can leave a slow head.

## Questions for separate machines

1. What does a head spend on a keyed backlog where packets are expensive, and which change shortens it? Two or four chains with 9,000 clients keep the ratios of each head.
2. Does P5 hold at full size with keys, with `put`, and with mixed sizes?

The method is that of [backlog-time.md](backlog-time.md#method). The cut starts 7 s after the load, so a slow head is still making its first 9,000 handshakes. A **slow head** shares its 4 cores with busy loops.

## Causes

The two lookups of a key are 18% of a head's profile on separate machines, and 30% on one. They were left alone. The rest was work that waiting created, or its order.

| Cause | Evidence | Change |
| --- | --- | --- |
| A probe followed twice the mean latency of all chains, so a slow head got about one for each append | 600 probes beside 830 appends a second | A write that cannot move needs its probe only for a poll. The first waits a ninth of the failure timeout, and twice its own chain's last latency |
| A connection was replaced after 12 s without a response. That included its idle time, the cut and the head's queue | A slow head accepted 11,000 connections after the cut, for a quarter of its profile | The time counts from the probe, and from the end of a cut. A poll no longer closes a connection that has other users |
| After the cut every client polled the other members of each chain whose head had not answered yet | 3.8 new connections per client | Once a connection has resumed, polls open none for 1.5 to 7.5 s |
| Clients have equal rates. Their backlogs have 8 appends on average, and up to 20 | The last append ended at twice the time that an order by age needs | A backlog that cannot move has a third of its size in flight, up to 24 KiB |
| 9,000 readers filled the run queue. Each step of a batch waited behind them, and so did a preempted holder of the batcher's lock | A slow head received 5,000 appends a second and stored 400. On one machine the builder did not run for 2 s, with 13,000 writes queued | Small writes pass a pacer like [that of reads](read-pacing.md), in turns of up to 8 for each connection |
| A slow head's receipts were lost in the cut, and TCP repeated them 5 s after its end | A burst of retransmissions at that time, and then one of requests | A server's connection that carries only small writes retransmits at least every 2 s (Linux 6.15) |

## Results

Four chains whose heads were not slowed, with 8 to 10% steal time. A closed loop took 44,500 keyed appends/s, of which the runs offered 30,000. These are single runs on the same machines, and no append failed.

| Client, cumulative | Cleared: half; last, s | New connections per client |
| --- | --- | --- |
| Before | 11.4; 12.7 | 3.8 |
| Probes, polls and the idle time | 8.7; 9.3 | 1.1 |
| The window | 7.9; 8.5 | 1.1 |

With three busy loops at one head, none of the three builds had finished 39 s after the cut. That head had one core, and stored at most 7,000 of its 7,500 appends a second.

Two chains whose heads each had two busy loops, with 7 to 8% steal time in the median. The slower head had 1.3 cores, and stored at most 9,000 to 10,000 a second. With its backlog from before the cut, the limit is about 12 s.
All builds have the client's changes, and ran twice in turn. A run ended 34 s after the cut.

| Head | Cleared: last, s |
| --- | --- |
| Unchanged | Twice not finished |
| A window of at least half of its queue | Not finished; 32.8 |
| **The pacer** | **22.5; 22.7** |
| Both | Twice not finished |

The same on other machines, three times in turn. Both heads stored 10,000 to 12,000 a second, with 7 to 11% steal time, and no append failed.

| Head | Cleared: last, s |
| --- | --- |
| The pacer | 23.4; 20.8; 18.9 |
| **That, and the limit on retransmissions** | 18.7; 16.7; 18.7 |
| That, with the cut 30 s after the start, once | 16.1 |

### At full size

These ran at bedb3c29, which lacks the limit on retransmissions. There were 9,000 clients. No request failed, and no sampled receipt read back wrong. The objects were not read back.

| A cut of 10 s | Cleared: half; 90%; last, s | Steal: median and highest head; load machine |
| --- | --- | --- |
| 150,000 keyed appends/s of 4 KiB, before | 38; 39; 39, and 10,726 failed | Highest head 34% |
| The same now | 18.8; 20.1; **20.6** | 8, 11%; 5, 33% |
| Again; one load machine's result is missing | 19.4; 20.8; **21.6** | 7, 15%; 4, 33% |
| 150,000 objects/s of 4 KiB by `PutObject` | 18.3; 19.2; **20.0** | 8, 15%; 2, 29% |
| 84,000 plain appends/s of mixed sizes, 1.1 GB/s | 9.7; 10.3; 11.3 | 4, 34%; 3, 43% |

The hosts were less busy than in the first row, so that row overstates the gain.

**What stands in the way** is the slowest heads. Two of 20 stored about 10,000 appends a second, with 2 cores in the product and the rest in the tunnel or stolen. They had 103,000 appends to store, with those from before the cut.
So an order by age needs 10 s, and new appends take three quarters of such a head afterwards. Its rate is only half of that during the first 6 s, and the windows order the rest only roughly, since the pacer knows no request's age.
Not tried: an age in the frame's header, and one lookup for a key and its forward, which would save about 8% of the head's profile.

### The pacer's other effects

On a quiet 32-core machine, df09b9ac and these changes alternated three times. `duplicates backlog` has plain appends of 20,000 clients.

| | Before | After |
| --- | --- | --- |
| `duplicates backlog` on 4 cores, s | Three times no verdict in 60 s | 11.2, 9.1, 8.0 |
| On 8 cores | 9.5, 6.5, 4.5 | 3.9, 4.3, 3.6 |
| Its copies without a receipt, % | 0.15, 0.60, 0.91 | 0.03, 0.08, 0.06 |
| `slow-member head-several-chains`, the slowest append in s | 0.33, 0.29, 0.29 | 0.30, 0.27, 0.28 |
| `4k`, µs of the servers per append | 116, 70, 71 | 114, 71, 72 |
| `9000-tls` | 318, 193, 181 | 370, 184, 183 |

The last two rows are from another machine, whose host withheld 85 to 420 s of a core in each run, most in the first. Their rates followed that, and compare nothing.

## Failures and wrong guesses

- **The head's window of small writes collapses**, since it follows a latency that the run queue causes. It does shrink, but a floor gained little, and with the pacer it lost. The likely reason is that its batches then queue in the tunnel.
- **A client should send its whole backlog at once**, which saves packets. With a window of 64 KiB on one machine, a head under a CPU quota missed its heartbeats, the chain changed epochs five times, and 10,093 appends failed.
- **Fewer probes help on one machine.** With a head under a quota, the client's first three changes saved a quarter of the packets and no time: 17.5 and 28.5 s against 16.9 and 25.3. A packet is cheap there. The window then gave 12.3 and 13.4 s against 17.1 and 18.5.
- **A quota on the head alone reproduces it.** The chain removes that head. One that loses a third of its time stays.
- **The server's own backoff costs nothing**, since a slow head is busy anyway. At full size it was partly idle for 5 s, and the connections that waited had the oldest appends.

## Plain appends

`TestBacklogOfAPauseDrainsEvenly` has the same random backlogs. These are its slowest appends in 120 seeds, against a limit of 8 s.

| Client | Median seed; 90%; worst, s |
| --- | --- |
| Before | 6.6; 7.5; 9.1 |
| A minimum window of 4 KiB for each 2 s of the backlog's age, up to 16 KiB | 6.4; 7.5; 8.0 |
| Instead, a window shrinks after 0.5 s without progress | 6.4; 7.4; 8.3 |
| Both | 6.1; 7.2; 8.4 |
| It shrinks also when a standby joins it, without the rule for the age | 6.6; 7.8; 9.9 |
| **All three**, in 300 seeds | 5.6; 6.3; 7.3 |

Each rule hid the other's gain, which is probably why the age alone [was rejected earlier](recovery-storm.md).

## Costs

- A keyed or pinned write looks for the successor of a silent head after 1.3 s instead of 1 s, which is still before the epoch changes. If its chain's last receipt was slow, that can be up to 3 s later.
- A head that fails silently during a cut of the client's own link is replaced for that client up to 7.5 s after the cut, if the servers have over 100 connections.
- A server's kernel closes a connection of small writes after about 25 s without an acknowledgment. The client has replaced it after 12 s.
- The pacer first [let reads starve the writes](bugs/reads-starve-the-write-pacer.md).
- A plain append that waits in the window behind keyed ones leaves a silent head 0.3 s later.
