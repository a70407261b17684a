# Flow control

## Problem

The client inferred a failure from latency alone. A queue or a slow link therefore looked like a dead server, and the reaction, a second copy
or a new connection, added load. At 90% of the capacity, one pause of 3 s started an overload that never ended: 20 of 147,000 appends failed, and
9.3% were stored twice. An 8 MB append never finished at 8 Mbit/s.

## Design

| Question | Before | Now |
| --- | --- | --- |
| Is the server running? | Latency above a timeout | The client probes a quiet connection. A busy reader sends notices |
| Does the chain commit? | The same timeout | The head says so in the probe's answer, from its own commit intervals |
| Would another chain do better? | Assumed, within a budget of moves | It must answer a probe, and the suspicion must outlast that round trip and its queue |
| What happens to the first copy? | It is stored | It is canceled. A stalled head stops batching, and a resumed one reads for 20 ms first |
| Where does a backlog wait? | In sockets and in the head | In the client, behind a window of 0.5 s of the measured rate plus 4 KiB |
| What does the timeout count? | Everything | Time in which no byte moves, no queue advances and no server answers |

Rejected without building them:

- **Notices for every held request.** To detect a pause in 25 ms they must start after about 15 ms. The 20-chain run had a median of 36 ms, so
  nearly every append would cost the head a second system call, and a timer. A probe's delay follows the client's own latency. It is a topology request,
  which old servers answer too.
- **A head that refuses while it is stalled.** It cannot tell whether a write can move, and an old head rejects a new flag. Pinned and keyed appends would
  lose their position and send their bytes again. With a cancel the client decides, at the price of one probe delay per client and stall.
- **The kernel's count of acknowledged bytes.** A paused process's kernel acknowledges too, as does a proxy, and the simulation has no kernel.
- **A budget of hedged bytes.** A client that meets a paused head every 5 s needs 1 to 2% of its bytes, which is more than the target for copies.
  With the cancel those hedges leave no copy, so a budget would only delay them.
- **Serving the newest append first** gives normal latency right after an overload. The oldest would wait 36 s after a pause of 4 s at 90%, which breaks P5.

## What each part gains

These are single runs, side by side on a 32-core machine that other jobs saturated, so only large differences count. Each row removes one part.

- **Links:** 8 chains whose heads receive 10 Mbit/s each, 400 clients, 2,100 appends/s (90%), and a pause of all servers for 3 s. The first run had a load
  average of about 350, the second about 200.
- **Pauses:** 4 chains, 256 clients, 66,000 appends at 3,000 a second, and pauses of 2 s of two heads, a middle and a tail. The load average was about 350.

| Client and servers | Links: slowest append, s | Links: copies, % | Pauses: p99.9, ms | Pauses: copies |
| --- | --- | --- | --- | --- |
| b6cd9d4 | 31.8 (261 failed), 22.4 | 20.6, 12.1 | 219 | 1,368 |
| **As built** | 21.5, 9.0 | 0.74, 0.17 | 202 | 29 |
| Hedging off | 23.2, 18.7 | 0.03, 0.00 | 2,042 | 0 |
| No probe of the next chain | 17.2, 33.7 | 0.42, 4.78 | 278 | 52 |
| No window | 16.4, 8.3 | 0.68, 0.33 | 235 | 26 |
| No cancel | 15.1, 5.3 | 0.54, 0.15 | 490 | 725 |
| The backlog stays | 18.1, 9.0 | 0.30, 0.16 | 259 | 125 |
| b6cd9d4's client, new servers | 29.2 (5 failed) | 11.6 | 214 | 1,235 |
| New client, b6cd9d4's servers | 10.2 | 0.42 | 289 | 1,293 |

At a load average of 50 to 175, an earlier version's Links run had a slowest append of 5.6 s and 0.07% copies. At 80, Pauses had a p99.9 of 36 ms and 18 copies.

The cancel removes the copies of a single pause, and the probe of the next chain those of a general one. Without hedging an append waits out the pause.
The window gains nothing measurable in these two workloads. It stays because only a queued append can move or expire without a copy.

## Known limits

- Under a CPU limit, the spare capacity is about as large as the variation of the processor's speed ([overload-cpu.md](overload-cpu.md)).
- Without a context deadline, a surge's backlog is served in full, which takes far longer than 5 s.
- One append of 8 MiB at 100 Mbit/s reaches 76 to 87% of curl's rate. A new client first needs two connections and two topology requests.

## Draining a backlog

The first version left a queued append on its chain. `TestBacklogOfAPauseDrainsEvenly` has 16 clients, 4 chains, 90% load and a pause of 4 s, in virtual time.
These are the ranges of 5 seeds.

| Rule | Slowest append, s | Slowest of the last 1%, s |
| --- | --- | --- |
| The backlog stays | 14.7 to 22.1 | 4.2 to 11.5 |
| A window's delay grows with its backlog's age | 8.5 to 24.1 | 3.5 to 14.3 |
| New appends go to the youngest of 3 backlogs | 14.2 to 18.9 | 0.4 to 1.3 |
| Both ("Prototype: send new appends to the youngest backlog, and weight windows by its age") | 9.7 to 13.6 | 1.2 to 1.5 |
| Queued appends move to the younger of 2 queues | 8.0 to 10.7 | 1.3 to 2.4 |
| The same with 3 queues | 8.6 to 12.9 | 0.9 to 1.5 |
| The same with 2, and a quarter of the backlog added to the window | 7.1 to 9.6 | 1.4 to 1.9 |
| An append waits in 2, 3 and 4 queues after 0.5, 2 and 6 s, and takes the first with room | 7.0 to 8.9 | 1.2 to 2.5 |
| **The same, and a window of at most 4 times what was in flight** | 6.5 to 6.7 | 1.1 to 1.8 |

The wrong guess was that clients got unequal shares of one chain. Mostly, one chain had too many clients while another idled. A single queue for all
would give about 4 s.

With real servers, the slowest appends were not in the client's queue at all. One receipt after 2 ms gave an idle client a window of 1 MB, so a pause
put its whole backlog at one head. That served it at the client's fair share, 11 a second, and it could not move. In single runs of `pause-all disks-4s` on a
busy machine, the slowest append took 14.5 s before, 12.5 s with several queues, and 8.5 s with the bounded window too.

## 20,000 clients on a saturated machine

Three runs at load averages above 190 had 53,000 to 62,000 failed appends and 14 to 19 epoch changes. Profiles showed two feedback loops.

| Finding | Change |
| --- | --- |
| Thousands of readers waited for memory, and each sent 20 notices a second. That took 20% of a head's CPU, and its heartbeats were late | Waiting readers share 2,000 notices a second, and a notice announces a longer interval. A head with a long queue is probed less often |
| A dial timeout counted as a failed chain, which caused polls and probes of further chains. Clients spent half of their CPU searching for a free port | A timeout is no evidence. A movable append polls after 3 s instead of 1 s |

The changes were measured only together. The next run, at a load average of 140, took 4.3 s without a failure or an epoch change. Confined to 4 busy cores,
the backlog was still unfinished after 25 s, so the run is not robust against any degree of starvation.

## Bounding the client's queue

A client refuses a call beyond `Config.MaxPendingBytes`. A limit on the waiting time would fail a program with a few large appends on a slow link, and a small
limit in bytes one with 100 concurrent blobs of 8 MiB. A caller that prefers latency sets a deadline. The gateway's memory pools are smaller, and refuse first.

## Other mistakes

- The first head built no batch at all while it was stalled. The tests of seals, which need several batches in flight behind a blocked sync, failed.
  It now fills its usual pipeline of 3.
- A probe was sent only on a quiet connection, but polls keep a stalled head's connection busy. The stall went unnoticed, and the append outlasted its timeout.
- A slot that was granted at a chain with an unknown epoch was never used, and its append timed out. An append now queues only at known epochs.
- Every queued append searched for another chain ten times a second. One of them now searches for all.
- Closing a silent connection after 3 s turned a pause of 4 s into a reconnection of every client. The limit is now 5 s, when the chain removes the server too.
