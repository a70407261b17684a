# What an append costs the head

## Problem

The head is far busier than the other members. `9000-tls` had 78,000 appends/s at 195 µs of the servers' CPU, the small appends of `9000-half-load` had a p99.9 of 97 ms, and `4k` and `mixed` were short of twice NATS.

"Quiet" figures are from a 32-core EPYC VM that ran nothing else, on tmpfs. "Shared" ones are from 5 cores of a busy Xeon, and are only indications. The commit "Try timers for the stages of an append, a smaller window
and larger batches" has the timers, and `benchmarks/probe.sh`, which prints them. They are in both builds of each quiet comparison.

## The slow appends at half load are garbage collections

Every process logged its collections, late timers, slow writes and large batches, and the generator each small append over 40 ms. Quiet, before any change:

| `9000-half-load` | p99.9, ms | Appends over 40 ms |
| --- | --- | --- |
| As it was | 131; 712 | 22,515; 91,428 |
| No collector in the servers | 56 | 1,783, each during a collection of the generator |
| No collector in the generator | 62 | 4,155, each during a collection of the head |

Segment changes and index flushes were wrong guesses. A blob of 8 MiB ahead in the log adds about 20 ms, and passes 40 only with a collection, which its own allocation probably often starts.

The head collected every 0.9 s, for 230 ms of CPU, and its timers were then 20 to 70 ms late. It had 350 MB live and allocated 170 MB/s. Of those, 65 MB/s disappeared without a collector: they refilled the buffer pools.
A `sync.Pool` keeps one element per processor that no other can take. So with 16 processors nearly each large blob allocated its buffer, up to 16 stayed live, and two collections later they were gone.

## Changes

| Change | Why | Gain by itself |
| --- | --- | --- |
| Idle buffers from 1 MiB on are in one list per size | Above | Shared, 15,000 mixed appends/s: the head allocates 27 MB/s instead of 45 to 50, and has 52 MB live instead of 143 to 154 |
| A write and its receipt's storage are reused | They were half of the rest | The same load: 14 MB/s instead of 27. Its peak memory fell from 295 to 218 MiB, and by both changes from 384 |
| A retry waits only for its own first attempt | It waited for the whole queue, and every commit woke every retry: 3.5% of a head's CPU after an outage at full size. The batcher loses its sequence numbers | Shared, the middle member killed under 12,000 appends in flight: p99.9 711, 645, 870, 704 to 535, 593, 560, 629 ms |
| Up to 32 KiB of a pipelined connection leave the backlog together, and one task sends their receipts | [Runs](overload-cpu.md) were per token, and its order by age scattered the connections that share one | Shared, an open loop above the capacity: 37,900 and 38,700 to 48,700 and 46,600 appends/s. Once senders coalesced their frames, only 4% fewer packets and 3% less CPU were left of that |
| A probe repeats a recent load while the batcher is locked | Behind a backlog, probes were 81% of the head's wait for mutexes (shared), on the lock that the builder and each commit need | Not measurable on the quiet machine, whose latency is too low for many probes |
| Acknowledgments are in two flat maps instead of an LRU list | 1.4% of a head's CPU at full size | Not measured alone |

When the head itself is killed, the retry's change gains nothing, since the new head has no queue: p99.9 603, 437, 541 against 485, 607, 463 ms. With 6,000 clients, handshakes take 4 s there, and it was 3% longer in each of three rounds.

## A cache line that crosses cores is the unit of cost

The first version was 4% slower on the quiet machine, although it allocated half as much. The shared machine, whose cores have one L3 cache, had not shown that. Both builds had a TLS record layer that was later dropped.

| Quiet | Before | First version |
| --- | --- | --- |
| `4k`, thousands/s; µs | 168, 164, 162; 65, 68, 69 | 158, 156, 162; 72, 71, 70 |
| `9000-tls` | 105, 101, 100; 158, 163, 165 | 98, 96, 98; 172, 176, 173 |
| Its builder is busy, % | 63, 64, 63 | 82, 81, 82 |
| `9000-half-load`, p99.9 in ms; collections in 15 s | 40, 30, 31; 6 | 33, 36, 28; 3 |

Three things moved data between cores. They were inferred from which stage and process had slowed down, and undone together.

- The pending first attempts were in 64 maps: a lock, a header, a directory and a group, twice per append. They are now linked through the writes, from a bucket that has its own lock.
- The builder kept every write of the backlog in a map of groups. Now only pipelined connections have one.
- The shared list began at 128 KiB, so TLS buffers left their processor's cache. The other members slowed down too, and had no other change.

## Result

Quiet, 652d7acf against itself without these changes, in three rounds of 3, 8 and 20 s. The host withheld 290 to 1,000 s of CPU time in each of the first three runs. The cases that it hit are marked \*, and compare nothing.
One of those served only 14,700 of the 44,000 offered appends a second, and 167 appends passed their deadline.

| | Without | With |
| --- | --- | --- |
| `4k`, thousands/s; µs | 35\*, 49\*, 153; 70 | 161, 159, 159; 67, 68, 69 |
| `9000-tls` | 39\*, 32\*, 97; 164 | 99, 94, 99; 160, 167, 163 |
| Its peak memory, MiB; the head's allocations, MB/s | 1,027; 231 | 932, 932, 956; 137 |
| Its p99, ms | 158 | 172, 234, 191 |
| `9000-half-load`, p99.9 in ms | 7,533\*, 76, 64 | 44,958\*, 62, 36 |
| Its collections; peak memory in MiB | 12, 11; 863, 850 | 6, 6; 767, 753 |

So the second version has lost the first one's cost, and gains no measurable rate. It halves the collections and saves a tenth of the memory. The p99 at saturation is higher than in the only undisturbed run without it; that was not traced.

## Where an append waits

Quiet, means in µs, before the changes.

| Stage | `4k` | `mixed`, first version | `9000-tls` |
| --- | --- | --- | --- |
| In the head's queue, and preparing the batch | 225 | 360 | 43,000 |
| From the batch's start to the head's log: metadata and the copy | 195 | 345 | 1,900 |
| Head to middle | 440 | 730 | 5,600 |
| Middle to tail | 500 | 840 | 5,400 |
| The tail's write | 190 | 690 | 4,300 |
| Marks, offsets and the watermark | 250 | 375 | 3,000 |
| Sending the receipts | 325 | 355 | 1,300 |
| The client, its sockets and the head's reader | 980 | 1,130 | 23,000 |
| **In all** | **3,100** | **4,830** | **88,000** |
| The builder; a log writer is busy, % | 40; 23 | 52; 49 | 63; 58 |
| Busy processors: head; other members; generator | 8.4; 3.1; 8.0 | 8.8; 5.2; 7.5 | 9.9; 6.8; 9.2 |

The first two rows overlap by the preparation, which is under 100 µs at 4 KiB.

## What was tried and not kept

| Quiet, `9000-tls`, once each, beside 96,000 to 98,000/s | Result |
| --- | --- |
| A window of 4 MiB for small writes, so that a batch stays in the cache | 74,800/s at 190 µs. A commit took 3.6 ms instead of 20, but only 9 batches were in flight |
| Batches of 1 MiB behind a backlog | 97,100/s at 172 µs. The builder was 73% busy instead of 81, which gained nothing |

Not built: a batch without the copy, since a direct write needs aligned bytes, and the copy is under 4% of the head's CPU; and copying a large blob with several tasks, which the table bounds at about 1% of `mixed`.

## What stands in the way

- **`9000-tls`** is bound by CPU, not by a serial stage. None is over 63% busy, relieving the builder gained nothing, and 26 processors are busy, which is [all that this machine gives](parallel-batches.md#roofline-and-what-stands-in-the-way).
  From decoding to the receipt's system call, the head's own code is about 15% of its profile, a quarter of that the copy. The rest is sockets, TLS, the log and the runtime. So 140 µs cannot come from here.
- **`9000-half-load`** met 50 ms in one of two undisturbed runs. Of their 3,873 appends over 40 ms, all but 2 were in the first 0.2 s, when the load starts from nothing, with a large blob and a collection in the middle member,
  whose timers were 22 to 36 ms late. Why that member stalls was not traced.
- **`4k` at twice NATS** needs 2.1 ms instead of 3.1. The head's three stages are 0.75 ms together, so even their removal would not suffice. At 68 µs for the servers and 49 for the generator, 240,000/s would also need 28 processors.
- **`mixed` at twice NATS** needs 4.1 ms instead of 4.8. The hops and the write, which pass each byte in sequence, are 2.3 of those.
