# A backlog under a CPU limit

## Problem

With 0.1 core per server and 90% of the capacity offered, the backlog of a 2 s pause grew instead of draining, and appends took up to 24 s.
A surge reached 65 to 81% of the capacity. The margin is small: draining at 80% of the spare capacity needs 98% of the capacity.

## What the profiles showed

`perf` sampled the three heads for 8 s during the closed loop that measures the capacity, and for 8 s during the backlog.

| Share of a head's CPU, % | Closed loop | Backlog |
| --- | ---: | ---: |
| Reading and admitting requests | 29.1 | 28.7 |
| Building, forwarding and writing batches | 32.3 | 29.3 |
| Receipts | 13.9 | 16.9 |
| The scrubber | 8.9 | 10.7 |
| Garbage collection | 0.9 | 0.6 |
| Probes | under 0.9 | under 0.9 |

No copy was stored, and the number of connections was constant, at 130 per head instead of 65. So **there was no feedback loop on the servers**.
Probes, cancels, reconnections and the collector were wrong guesses. A backlog cost 5 to 10% more per append, which is the whole spare capacity.

The cgroup throttles a head for tens of milliseconds at a time, so it always starts with cold caches. Beside other jobs, the closed loop alone
cost 31 to 48 µs per append from one 2 s interval to the next, in every category alike. Only an idle machine can measure this row.

## Changes

These are single runs on a busy machine, unless stated. [overload-results.md](overload-results.md) has the final ones.
**They do not show that the backlog now drains:** P5 held in only 2 of the 13 runs with these changes.

| Finding | Change | Effect |
| --- | --- | --- |
| Fair queuing interleaved 90 connections write by write, so few receipts shared a system call | A client's writes leave the queue in runs of 32 KiB | 0.09 to 0.12 `sendmsg` calls per append in both phases |
| The scrubber kept its rate on a saturated head | It slows to a twentieth while writes queue for 100 ms | From 9 to 11% of the CPU to about 1% |
| A request in flight woke every 100 ms to poll its context | A long wait selects on the context | Not measured by itself |
| Each client added 16 KiB to the queue of every chain that it waited at, where a write can neither move nor expire | 4 KiB; and it joins further queues after 0.4, 1 and 3 s instead of 0.5, 2 and 6 | With the next two rows: copies in `surge links-300-full` from 17% to 0.2% |
| An append was sent with twice the mean latency left until its deadline | Three times a mean that falls slowly | |
| An append that was too late held the window until it had woken and failed, and four in five did | It is woken without bytes | |
| Moves during a backlog lengthened the interval between moves, so one chain stayed saturated afterwards | A client with a backlog does not move for congestion | `pause-all disks-2s`: drain from 0.79 to 0.89 |
| Appends left heads that were silent only for lack of CPU, and four in five were in a batch already | A slow answer of the alternative delays the move by 6 times its excess | 6,000 clients on 4 cores: 2.5, 3.4 and 0.18% copies before; 0.24, 0.09 and 1.5% after |

The smaller window had a side effect. Clients with 4 appends in flight now had a queue, and connected to every head for it: 4,000 of them on 2 cores
took 24 to 42 s, against 5 to 12 s before. A client now joins further queues only with 20 KiB queued, which gave 7 to 10 s.

## The harness had the feedback loop

On a starved machine the link-limited cases had no goodput for 100 s, and 22 epoch changes. The servers' own connections went through the proxies, which
find a caller by reading every process's descriptors. That took 56% of the harness's CPU; dials timed out, and each new connection cost another search.
The servers of these cases now reach each other directly, and the proxies of `slow-link` search only the commands.

## The definitions

- **The end of a surge.** It was the return of the last append, however late. 20 s at 300% leave 40 s of excess work, so no system has a normal
  latency 5 s after the last offer unless appends are given up. The surge's appends now have a deadline of 4 s, the 5 s start at the last offer, and
  the p99 must recover as well as the median. No other append may fail. The `no-deadline` cases keep the earlier workload, in which no append may fail. They report how long the backlog takes.
- **Shedding by default** was rejected. A limit on the waiting time that is short enough for the surge fails the backlog of a 4 s pause, and an instrument would
  lose data that it could have stored a minute later.
- **The capacity** had been measured after the scrubber's start, which lowered the offered load by a tenth. The scrubber now yields to the closed loop, so that tenth is offered again.

## Bulk neighbors and the cold append

None of these changed the product.

- Beside bulk readers, the p99 of small reads rose by 13.5 ms (2.3 times). The proxy's link gives each connection turns of 2 ms. With turns of 0.25 ms it
  rose by 5 ms (1.4 times), so most of the miss is the link's queue, which the server cannot reorder. The scenario keeps its 2 ms.
- Blobs of a sixteenth of an upload's window, instead of a quarter, left the p99 beside HTTP uploads at 449 ms, against 360. Appends of 8 MiB need a blob that spans batches.
- A cold append at 100 Mbit/s may take 75 ms longer than curl, or 108 ms with a delay of 100 ms. The process took 50 ms to start, most of it in etcd's package initialization,
  and the blob must then be verified and synced three times. With a delay it also needs two more round trips than curl. A server that fetched the head's projection for the client would save one,
  which gives about 0.85 of curl's rate, and was not built.
