# Event loops for small requests

## Problem

On a quiet 32-core EPYC VM, the head took 54 of the 76 µs that an append of 4 KiB cost the servers. With 4 or 6 processors instead of 16 it took 35 or 39 µs, at a lower rate.
So the rise of the CPU at saturation, whose cause had been unproven, comes from idle processors: 0.21 context switches per append instead of 0.02. The runtime also counted
6.7 s of waiting for mutexes per second.

All figures are from such VMs unless stated, on tmpfs, with 512 closed-loop connections. CPU is per append. Each series had another VM, and equal settings
differ by 10% within one. Tables without three values per cell are single runs of 2.5 s with `bench --bare`, and show no difference below that.

## Roofline

The bare prototype has no index, epochs or admission. On the same kind of VM, in single runs:

| Prototype, 4 KiB | Thousands/s | Head, µs | All servers, µs |
| --- | --- | --- | --- |
| A goroutine per connection, 32 processors | 113 to 172 | 50 to 55 | 65 to 70 |
| The same with 8 or 10 | 139 to 186 | 34 to 36 | 48 to 50 |
| 4 to 8 epoll loops | 149 to 178 | 24 to 28 | 39 to 46 |
| 8 loops and 4 lanes: the best | 213 to 225 | 27 to 29 | 45 to 49 |

So here the floor is about 40 µs and 225,000/s, and not the 10 µs of idle, warm cores. Twice NATS with 40 µs is beyond the prototype too.
In a profile of the product's head, the receipt's `sendmsg` is 30%, because on loopback it includes the client's TCP input.

## Result

The loops are **off by default** (`server --event-loops`). They were the default first, on the strength of the single runs below. Three rounds in turn with their parent commit
and the full client then showed less CPU, a slightly lower rate and a worse tail. The host slowed down during that series, and the parent always ran first.

| | Parent | Loops, and the changes to the locks | Target |
| --- | --- | --- | --- |
| 4 KiB, thousands/s. NATS had 125, 107, 118 | 163, 145, 137 | 154, 132, 132 | Twice NATS: **missed** |
| Its CPU, µs | 69, 73, 74 | 62, 65, 67 | 40: **missed** |
| Mixed, thousands/s; µs | 96, 84, 82; 132, 132, 129 | 95, 83, 83; 119, 124, 123 | |
| 4 KiB on disk, thousands/s; p99.9 in ms | 84, 81, 73; 13, 13, 14 | 81, 75, 72; 41, 25, 20 | |
| One client on disk, p50 in ms | 1.53, 1.53, 1.60 | 1.35, 1.49, 1.85 | |
| Mixed, TLS, 9,000 connections for 5 s, thousands/s | 86, 76, 72 | 83, 75, 71 | 150: **missed** |
| Its p99, ms | 298, 522, 443 | **759, 814, 847** | |

The last row is due to the loops: one binary had 351 ms without them and 716 with them. The cause is not proven. A busy loop never yields its processor, so the tasks that it wakes
share the few others, and a saturated loop cannot pass sockets to one that has room. The default keeps the changes to the locks. It was timed only in the single runs below.

## Design

- A connection joins an event loop at its first small write or read. The loop serves each frame of up to 64 KiB that has arrived whole, and sends that connection's receipts.
  Anything that would wait goes back to the connection's own task, which runs the same code as before. Connections between servers never join.
- The socket leaves the runtime's poller, or each packet would still wake a thread there. That takes a new descriptor, and deadlines of our own.
- A short read shows that the socket is empty, which saves the call that returned `EAGAIN`.
- The number of loops follows their load. A quiet server has one, which waits in the runtime's poller, so it can still run on one processor.
- No loop takes a lock that all share: writes reach the batcher through a lock-free stack, the first eighth of a pool is an atomic counter, and the acknowledgments have 64 shards.

The simulation has no sockets, so it runs the task's path and the stack, but no loop.

## What each step gains

| 4 KiB | Thousands/s | Head, µs | Servers, µs | Wait for mutexes, s/s |
| --- | --- | --- | --- | --- |
| Before | 129 | 50 | 70 | 6.7 |
| Loops alone, which kept 8 processors | 135 to 141 | 40 | 60 to 62 | 0.9 |
| No shared locks alone | 128; on a faster VM 163 | 50; 47 | 71; 66 | 2.6 |
| Both, and processors from 60% utilization on | 143; 165 | 43; 38 | 63; 56 | 0.1 |

With TLS, in single runs without and with loops: 4 KiB reads took 57 and 52 µs at 157,000 and 167,000/s, and 8 MiB blobs did not change.
On a shared machine, side by side and twice each, 355 mixed appends/s took 1,155 and 1,113 µs before, and 1,174 and 1,104 after. At 7,500/s it was 177 and 176, and 177 and 179.

## Wrong guesses and failures

| Attempt | Result |
| --- | --- |
| That fewer wake-ups would raise the rate as much as they lower the CPU | They did not. The closed loop is bound by latency, and the loops shorten only the head's part |
| That changing an epoll item reports its pending events | It does not if the item is still on the ready list. The first version stalled a loop, and 56 appends timed out. A loop now causes an event of its own |
| That the guest's scheduler packs the threads onto few processors | All 32 were 30 to 50% busy. Pinning each process to its own gave 184,000 against 165,000/s, also without loops |
| Waiting in `epoll_wait` without telling the runtime | 148,000 against 143,000/s, and 139,000 against 162,000 |
| Polling for 50 or 300 µs before a loop sleeps | 160,000 against 143,000/s, and then 145,000 and 148,000 against 162,000, for 3 to 7 µs more |
| Always waiting in the runtime's poller | 141,000 against 143,000/s, for 4 µs more |
| Building the batch on the loop that completes it | 157,000 against 162,000/s |
| Sending a piece on the task that accepts its batch | 129,000/s. A hop is 100 µs shorter, but the builder then becomes the limit |
| Releasing small bodies with their receipts, and waking the builder after fewer commits | 162,000 against 165,000/s |
| Batches from a sixteenth of the uncommitted writes | 153, 136, 132 against 154, 132, 132 thousand/s |
| One lane | 146,000 against 162,000/s |

The commit "Try variants of the event loops" has them as switches, with the timers of the next table.

## Keyed appends and objects

With 256 writers of 3,000 bytes, the head needed 111 to 122 µs per write, against about 50 for a plain append of 4 KiB. Two thirds of its wait for mutexes was one convoy: every lookup first indexes the queued
batches, and the waiters for that lock woke each other in turn. They now resume together. A further 22% was the table of claims, which now has 64 shards.

| With loops, in turn | Before | After |
| --- | --- | --- |
| Keyed appends, thousands/s | 68, 61, 55 | 78, 65, 64 |
| The head's µs | 119, 122, 127 | 108, 116, 116 |

Against the parent of the loops (65, 73, 59 thousand/s, and 72, 65, 58 objects against 68, 62, 65), that is within the noise. What remains is a task per write, and two lookups for a new key,
one for its blob and one for a forward. They are 27% of the head's profile.

## What stands in the way

Mean times of a 4 KiB append at 165,000/s, in µs. A batch had 55 appends, and the processors were 55% idle.

| Stage | |
| --- | --- |
| Waiting for a batch, and building it | 460 |
| Head to middle | 525 |
| Middle to tail | 490 |
| The tail's write, its mark, and the others' offsets | 310 |
| The watermark's hop | 90 |
| Waiting for the loop, and the earlier receipts | 415 |
| The receipt's send, the client, and the next request's read | 810 |

Twice NATS needs about 2,100 of these 3,100. The two hops alone take 1,000: each moves 225 KB between two processes and wakes three threads. The prototype gains its last 30% by building a batch on every loop
and sending it on that loop's lane. The product has one builder, which assigns the offsets and then copies the payloads, at about 5 µs per append. With 2,048 connections the chain stopped at 196,000/s, with 6 ms of queue in front of it.
So the next step was to [copy several batches at once](parallel-batches.md), after their offsets are assigned. That entry has the current profile and limits.

With TLS and 9,000 connections the limit is the processors: an append takes the servers 180 µs and the generator 80, so 150,000/s would need 39.
