# The append path above the storage

## Problem

On a quiet 32-core machine one chain took 88,000 appends/s of 4 KiB with 19 cores idle, and 43,000 mixed ones with TLS. With 512 clients the limit was latency. With 9,000 it was
the head's 8 processors, its memory pool and its collector. [Lanes](lanes.md) have their own file, and [a later one](parallel-batches.md) has the current profile and limits.

Figures marked "quiet" are runs of 2 to 8 s on a 32-core EPYC VM that did nothing else, on tmpfs. Each series had another VM. Those marked "shared" are from 8 cores of a busy Xeon, where
consecutive runs differ by 20%, so two variants ran there side by side. CPU is that of the three servers per append, unless stated.

## Result

Quiet, three rounds in turn. "Before" is `f4b15d34`. "After" also has the persist mark and the new log writer, and precedes the rule of [one lane below 200 MB/s](lanes.md#lanes-hurt-where-the-link-is-the-limit).
NATS did not run beside them; it had 113,000/s of 4 KiB on another VM.

| One chain on tmpfs | Before | After | After, `bench --bare` | Target |
| --- | --- | --- | --- | --- |
| 4 KiB, 512 connections, thousands/s | 88, 89, 90 | 151, 152, 160 | 148, 162, 171 | Twice NATS: **missed** |
| Its CPU, µs | 64, 64, 63 | 64, 68, 66 | 68, 66, 63 | 40: **missed** |
| Mixed, TLS, archive disks, 512 connections, thousands/s | 41, 43, 45 | 78, 86, 86 | 88, 89, 92 | |
| Its CPU, µs | 177, 170, 169 | 178, 173, 169 | 175, 173, 164 | 100: **missed** |
| Mixed, TLS, 9,000 connections, 6 s, thousands/s | 57 on another VM | 78, 83, 88 | 104, 108, 114 | 75: met. 150: **missed** |
| Its peak memory, MiB | 1,100 there | 828 | 893, 910, 908 | 1,536: met |
| Small appends' p99.9 at 45,000/s on those, with 8 MiB blobs and reads, ms | | | 49, 57, 64 | 50: **missed**. With 2,000 connections and no reads, 36 |
| 8 MiB, TLS, MB/s | 717, 841, 892 | 1,723, 1,809, 1,744 | 1,758, 1,859, 1,867 | 2,000: **missed** |
| Its CPU, ms | 63, 59, 58 | 77, 74, 73 | | |

The other interfaces, by `writebench` without TLS, in single runs of 1 s. CPU is in parentheses.

| | 256 writers of 3,000 bytes, thousands/s (µs) | 12 writers of 5 MB, MB/s (ms) |
| --- | --- | --- |
| Keyed append | 51 (122) to 73 (169) | 1,258 (26) to 2,156 (32) |
| Object | 50 (122) to 76 (154) | 913 (25) to 1,769 (27) |
| HTTP append | 46 (204) to 59 (218) | 1,115 (31) to 1,929 (46) |
| HTTP object | 41 (276) to 53 (303) | 1,025 (36) to 1,773 (43) |
| S3 | 43 (266) to 53 (307) | 954 (45) to 1,624 (51) |

So every rate rose, by 23 to 120%, and no CPU per append fell at saturation. For large blobs it rose by a quarter, and for keyed appends by 39%. On 8 shared cores the rise is smaller.
At equal rates, 8 MiB took 49.6 and 48.9 ms before and 53.2 and 53.3 after, side by side, and 51.0 and 48.8 in turn, with equal profiles. Keyed appends took 68 and 78 µs before, and 76 and 89 after.
So the likely causes of the rest are the busier machine and the spare processors, which spin. That was not proven.

At 7,500 mixed appends/s with TLS, the median rose from 1.6 to about 2.5 ms, and the CPU fell from about 230 to 130 µs (shared). Probably the commit record had cut the wait for a fuller batch short. That was left as it is.

## What each change gains

| Change | Gain by itself |
| --- | --- |
| Up to 16 processors, with a spare one for each core in use | Quiet, mixed with TLS: 41,300 with 8 and 46,000/s with 16. At 4 KiB, 12 instead of 9 gave 174,000 against 156,000/s, for 64 µs against 58 |
| A batch starts with an eighth of the uncommitted writes, at least 24 | Quiet, 4 KiB: 138, 136, 139 to 141, 135, 143 thousand/s. Shared, 5 saturated chains: 121, 159, 147 to 119, 139, 148 |
| 12 receipts per task instead of 24 | Quiet, with 8: 141, 135, 143 to 136, 147, 149 thousand/s, at equal CPU |
| A pipelined connection borrows 64 KiB for its reads | Shared, one client with 1,024 in flight: the head's 15.7 µs fell to 13.3. Each frame had needed a read, `TCP_INFO` and a timer |
| The lookup of a key or a name gets its stack at once | Shared, keyed appends: the head's 61, 60, 56 µs fell to 48, 46, 46 |
| Reads end with each large TLS record | Shared, 9,000 connections for 12 s: the head's peak fell from 1,108 to 824 MiB |
| 96 MiB for small requests instead of 64, and queues of pointers | Shared, 9,000 connections: the head's 123, 121, 98 µs became 112, 98, 100. Waiting for the pool was 6% of its profile |
| `bench` takes 12 processors instead of 32 | Quiet, 4 KiB: 134, 131, 129 to 138, 136, 139 thousand/s. Its own CPU fell from 65 to 50 µs |
| `bench --bare` | Shared: its own CPU fell from 32 to 19 µs at 4 KiB |
| No SHA-256 for a known writer, no clock for a receipt, one pass of CRC-64 over a large blob | Each was 1 to 2% of a profile. Together they are not measurable: 52, 47, 44 against 46, 52, 45 µs |
| Forwarding before the local write; first attempts share the head's lock | Not measured alone |

## Where a 4 KiB append waits

Quiet, at 174,000/s and a mean latency of 2.94 ms. Each server compared its clock with the time in the batch's header. These are means in µs.

| Stage | |
| --- | --- |
| Waiting for a batch of 44, and building it | 320 |
| Head to middle: the sender starts, 85; the first byte is read, 225; the last, 75; verified, 50; its predecessors are too, 75 | 505 |
| Middle to tail, likewise | 525 |
| The tail's write, its mark and the others' offsets | 290 |
| The watermark's hop | 90 |
| Sending the receipts | 350 |
| The client, its sockets and the head's reader | 860 |

Twice NATS needs 2.2 ms. No stage is a third of the sum. The largest single items are the five wake-ups of another process, at 90 to 240 µs each.

## Roofline

| CPU in µs | The three servers | The load generator |
| --- | --- | --- |
| 4 KiB: system calls, copies and checksums on an idle core | 10 | |
| Shared | 33 to 44 | 24 to 32; bare 16 to 19; one that only sends, from two epoll threads, 7 to 9 |
| Quiet | 56 to 64 | 45 |
| Mixed with TLS: the floor | 42 | |
| Shared | 107 to 130 | 50 to 60 |
| Quiet | 165 to 173 | 79 |

Wrong guess: that the quiet machine would need less CPU than the shared one. It needs half as much again, in every function. Its 32 processors are probably 16 cores in several cache
domains, so "idle" processors are no spare capacity, and a buffer that one task wrote is far from the next. So at 4 KiB, 174,000/s already keep 20 processors busy, and 230,000 would need 26.

The head's profile at 4 KiB is half kernel: receipts and forwarding 27%, reads 7%, tmpfs 8%. In user space no function exceeds 4%; they are cache misses on each connection's state. The client's is as flat.

With TLS a byte costs the servers 6.1 ns on the shared machine and 8.9 on the quiet one. The shared profile has about: tmpfs 27%, sockets 25%, five passes of AES-GCM 23%, copies 17%, CRC-64 6%. That alone is 119 µs of a mixed append there,
so 100 µs needs fewer passes over each byte, and no work on requests can reach it.

## What was tried and not kept

| Attempt | Result |
| --- | --- |
| "Try protecting TLS records without crypto/tls" | Shared: 8 MiB 52.9, 51.9, 53.5 to 46.9, 46.2, 48.1 ms; mixed 129, 120, 134 to 117, 111, 117 µs. It saves one copy and some reads. 10% reaches no target, and would be security code of our own |
| "Build large batches from a backlog, and copy them with several tasks" | Quiet, 9,000 connections: 82,300 against 80,900/s. The guess was that the builder, at 5 µs per append, was the limit. It is 43% busy there, and becomes one near 190,000 mixed appends/s |
| Batches from a sixteenth of the writes, at least 12 | Quiet: 145, 142, 148 against 141, 135, 143 thousand/s, for 3 µs more |
| Huge pages for the whole heap, by `madvise` on the runtime's mappings | 9,000 connections: shared 153, 160 to 146, 147 µs; quiet 190 to 181 µs and 80 MiB more. Nothing with 512. The runtime has no interface for it, and a host with `always` has it anyway |
| No collector at all | Quiet, 4 KiB: 144 and 142 against 153 and 158 thousand/s, probably because every allocation then takes a new page |
| A busy loop of idle priority on every processor, so that none halts | Quiet: 46,000 against 95,000/s. The kernel probably then wakes a thread on its waker's processor |
| `sendto` for a single buffer | 0.3% of the head's profile |

8 MiB blobs are probably bound by memory traffic, since each byte is moved about 20 times. Neither 8 lanes nor 7% less CPU with Reno raised their rate, but one copy less in the generator did, by 4%.

Not built:

- **Sealing the lanes' pieces with keys that TLS exports.** It needs no copy on either side, for an estimated 13% of a byte's cost. It would be an encrypted protocol of our own.
- **Verifying each piece while it is in the cache.** CRC-64 is 4 to 8% of a server's CPU for 8 MiB, mostly for reading the batch again.
- **Event loops**, [until later](event-loops.md). They lost 20% in an earlier version of the product, and gained 6% with TLS in a bare prototype. The scheduler and the poller are 13% of the head here. The simulation could not run them.
- **AES-GCM with VAES**, which Go lacks. It would need assembly of our own, for perhaps 15% of a byte's cost.
- **Receiving a large blob in its batch's position.** That depends on the length of the file's name and offset, which are assigned later. The copy is 3% of the servers' CPU for 8 MiB.
- **A Go client in which the caller reads its own response.** It would save a task switch, about a fifth of what the client needs beyond `--bare`, and every probe and notice would need a second path.

## Against 2f5e6884 and NATS

`benchmarks/main-figures.sh` and a mixed case without TLS, at 1fd9f2c2, in turn with 2f5e6884 and NATS JetStream 2.15.3 on a quiet 32-core EPYC VM. Rates are thousands per second, with the servers' median µs per operation.

| Case | 2f5e6884 | 1fd9f2c2 | NATS | Target |
| --- | --- | --- | --- | --- |
| 4 KiB, tmpfs | 81, 98, 101 (65) | 176, 171, 170 (68) | 128, 126, 128 | 2 times and 40 µs: missed |
| Mixed, tmpfs | 63, 60, 65 (113) | 109, 110, 109 (128) | 66, 64, 64 | 2 times: missed |
| 4 KiB, disk | 51, 64, 65 (67) | 97, 92, 91 (57) | 40, 39, 41 | 3 times: missed. The disk's bound was not measured |
| One client's p50, disk, ms | 1.62, 1.36, 1.29 | 1.06, 1.14, 1.11 | 1.51, 1.48, 1.40 | 0.7 times: missed |
| Mixed, TLS, archive disks | 44, 44, 46 (189) | 78, 78, 78 (220) | | 100 µs: missed |
| The same with 9,000 connections and no archive disks | | 94, 91, 92 (182) | | 75 met, 150 missed |
| 8 MiB, TLS, archive disks, MB/s | 890, 887, 867 (61,400) | 1,652, 1,634, 1,653 (94,900) | | 2,000: missed |
| 4 KiB reads, TLS | 125, 122, 126 (106) | 159, 165, 164 (92) | | 300 and 35 µs: missed |

At saturation the CPU per operation rose in most cases, by 55% for 8 MiB beside the archiver. More processors are busy, and they may share cores; the cause is not proven.
