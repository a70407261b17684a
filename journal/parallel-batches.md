# Copying several batches at once

## Problem

The head had one task that assigned offsets, copied the payloads and handed each batch to the log. [An earlier entry](event-loops.md#what-stands-in-the-way) inferred that it limits a chain to about 196,000 appends/s of 4 KiB.
Timers confirmed the stage, but not that it explains the missed targets.

Figures are from quiet 32-core EPYC VMs that ran the servers and the load generator, on tmpfs unless stated. Runs took 2 to 4 s. Each series had another VM. CPU is that of the three servers per operation.

| Single runs | Thousands/s | The builder is busy | Of that, in `batch.Build` | Queue before it, ms | Idle processors |
| --- | --- | --- | --- | --- | --- |
| 4 KiB, 512 connections | 149 | 62% | 22 points | 0.3 | 13 |
| 4 KiB, 2,048 connections | 168 | **98%** | 24 | 6.3 | 8 |
| The same on **two chains** | 190 | | | | 6 |
| 4 KiB, disk | 77 | 31% | 11 | 0.3 | 21 |
| Mixed, TLS, 9,000 connections | 84 | 92% | 36 | 66 | 6 |
| The same on **two chains** | 67 | | | | 4 |

So the builder is the limit only with thousands of small appends in flight. Two chains have two of every serial stage, and still reach no target: the machine is the next limit.

Wrong guess: that the copy is most of the builder's time. It is a third. The rest is the queue, the file table, releasing the bodies, the replica's lock, waking other tasks, and waiting for a processor.

## Decision

The builder still assigns every offset, encodes the metadata and adds the batch to the window. A batch of several writes and over 64 KiB then gets its own task, which copies and releases the payloads.
The task that completes the next batch of the log appends all that are complete, as a lane's reader does. A lone write and a large blob are copied by the builder, as before. The bytes of a batch, the protocol and the format are unchanged.

- **Order.** Batches are staged in log order. One task at a time takes them from the front, and only once they are copied.
- **Imitations.** A payload that imitates a header moves every later offset, so the search must precede the next batch. It reads only the first 72 bytes of each 4 KiB block. The builder copies just those first.
- **Seals.** Completing a write releases its payload. So a seal leaves the writes of the staged batches to their tasks, which fail them after the copy.

## Gain and cost

Against its parent, in three rounds, the second in reverse order. Rates are in thousands per second.

| Case | Parent | Concurrent copies | CPU before, µs | After | p99 before, ms | After |
| --- | --- | --- | --- | --- | --- | --- |
| 4 KiB, 2,048 connections | 175, 176, 174 | **201, 212, 202** | 70, 69, 71 | 64, 62, 65 | 22, 22, 20 | 22, 24, 23 |
| 4 KiB, 512 connections | 145, 155, 155 | 151, 161, 158 | 73, 71, 69 | 72, 67, 69 | 9.2, 7.5, 8.0 | 7.9, 7.5, 7.8 |
| The same on disk | 86, 86, 90 | 91, 86, 91 | 64, 63, 59 | 60, 61, 59 | 10.4, 10.2, 10.1 | 9.5, 10.3, 9.5 |
| Mixed, TLS, 512 connections | 87, 81, 85 | 86, 83, 85 | 171, 183, 177 | 172, 179, 177 | 13, 14, 13 | 12, 15, 13 |
| Mixed, TLS, 9,000 connections | 88, 82, 81 | 86, 86, 80 | 184, 194, 190 | 186, 190, 191 | 314, 393, 595 | 394, 281, 624 |
| Mixed, TLS, at 7,500/s | | | 178, 179, 188 | 183, 186, 186 | 7.7, 7.7, 8.8 | **7.8, 9.8, 10.9** |
| 8 MiB, TLS, appends/s | 224, 215, 211 | 214, 218, 214 | 76, 79, 80 ms | 76, 78, 78 | 197, 238, 246 | 245, 226, 282 |
| One client on disk, p50 in ms | 1.29, 1.32, 1.35 | 1.33, 1.29, 1.33 | | | 2.0, 2.1, 2.0 | 2.0, 2.0, 2.0 |

That is 16% where the builder was the limit, 2 to 4% with 512 connections, and nothing with mixed sizes and TLS. The p99 at 7,500/s was higher in each round. In 3 s it rests on about six batches, and no longer run was made.

## What was tried and not kept

The commits "Try variants of the head's batch builder" and "Try smaller batches and fewer processors beside the concurrent copies" have them, with the timers and scripts.
These are 4 KiB appends on 512 connections, in thousands per second, unless stated.

| Attempt | Result |
| --- | --- |
| Batches from a twentieth of the uncommitted writes, at least 16 | 150, 162, 160 against 151, 161, 158, for 4 µs more. On disk 84, 85, 87 against 91, 86, 91. A prototype with at least 12 had shown 3 to 5% |
| Sending a piece on the task that appends its batch, with batches from a twentieth | 133, 137, 139 against 153, 158, 167. It holds the replica's lock during the system call |
| 16 processors only after 150 ms above 90% of 8, not at once above 60% | 151, 158, 156 against 151, 161, 158, for **57, 54, 55 µs against 72, 67, 69**. But mixed sizes with TLS fell to 80, 78, 81 from 86, 83, 85. That is production's load, so it was not kept |
| The same above 80%, at once | No change. One sample's peak adds the processors, and their own cost then keeps them |
| Always 8 processors; always 6 | 137, 154, 153 at 58 to 65 µs; 129, 141, 141 at 55 to 59; against 135, 148, 148 at 72 to 77 |
| 24 processors, mixed with 9,000 TLS connections, once | 77 against 84 |
| Reading 128 KiB of a lane's TLS records at once, mixed | 79, 79, 81 against 80, 82, 84 |
| Once each: Reno; 4 receipts per task; 8 processors for the generator; `--bare` | 152; 150; 147; 155, against 149 and 155 |
| Profile-guided optimization | The benchmark's build produced no binary, so it was not measured |

Not built: a batch without a copy, as a list of request bodies. The copy is under 4% of the head's CPU at 4 KiB and no longer serial, and a direct write needs aligned bytes anyway.

## Profile

By `perf`, before the change. Percentages are of each column's CPU.

| | 4 KiB, 512 connections | Mixed, TLS, 9,000 connections |
| --- | --- | --- |
| Busy processors: head; other members; generator | 7.6; 2.7; 7.4 | 9.9; 6.7; 8.9 |
| Head: receipts, mostly `sendmsg` | 31% | 19% |
| Head: reading and handling requests | 30% | 39% |
| Head: the runtime's scheduler | 17% | 6% |
| Head: the builder | 7% | 7% |
| Head: forwarding | 4% | 14% |
| Head: the log writer | 5% | 5% |
| Other members: receiving and verifying; forwarding; the log writer | 33%; 9%; 19% | 41%; 21%; 14% |
| Generator: sending; receiving | 33%; 17% | 36%; 18% |

The largest single functions are the end of a kernel spinlock, which probably includes waking a thread (11% of the head at 4 KiB), and `memmove` (4%; 8% with TLS).

## Roofline, and what stands in the way

The 32 processors are [worth about 22](large-blobs.md#roofline), and no run kept more than 28 busy. An append costs the generator about 50 µs at 4 KiB, and 120 with mixed sizes on 9,000 TLS connections. NATS did not run in these series; it had about 120,000/s on tmpfs and 36,000 on disk.

| Target | Now | Limit on this machine | What stands in the way |
| --- | --- | --- | --- |
| 4 KiB, 512 connections, tmpfs: twice NATS, 240,000/s | 158,000: **missed** | 26 processors at 64 + 50 µs allow 228,000. The [bare prototype](event-loops.md#roofline) has 225,000 | Latency. The target needs 2.1 ms instead of 3.2. Before the change, the two hops took 1.0 ms, the way from the head's receipt to its next request 1.0, the receipts 0.4, the batch 0.4, and the tail's write, marks and watermark 0.5. The servers' threads waited for a processor for 3 s per second while 12 were idle. With 2,048 connections the chain has 89% of the limit |
| The same on disk: 3 times, 108,000/s | 91,000: **missed** | Three copies on one virtual disk, which [`fio` gave 1,040 to 1,580 MB/s](missed-targets.md): 80,000 to 122,000/s. It was not measured again | The disk. Each writer is in a write for 80% of the time, a write takes 1.2 to 1.4 ms, and 21 processors are idle |
| Mixed, TLS, 9,000 connections: 150,000/s | 86,000: **missed** | 26 processors at 190 + 120 µs allow 84,000 | CPU. The target needs 46 processors. A second chain lowers the rate. Separate machines were not measured |
| CPU at 4 KiB: 40 µs | 69: **missed** | The bare prototype has 39 to 49 | Idle processors cost 14 µs. Of the rest, the head's system calls are about half |
| CPU, mixed with TLS: 100 µs | 177: **missed** | The [passes over each byte](append-path.md#roofline) alone take 119 | Fewer passes need a TLS record layer of our own, or kernel TLS |
| 8 MiB, TLS: 2 GB/s | 1.8 in runs of 2 s with their start: **missed** | See [large blobs](large-blobs.md) | Unchanged |

## The event loops stay

They were to be deleted if they were useless. They raise no append rate: 145, 148, 155 against 135, 148, 148 thousand/s. But with TLS and 256 connections they answered 186, 176, 157 thousand reads of 4 KiB per second against 156, 151, 140,
at 51 to 55 µs against 56 to 65. Fewer processors do not explain that: with those, reads had 156, 157, 159 against the loops' 209, 183, 200. So the switch stays, and stays off for its [p99 under overload](event-loops.md#result).
