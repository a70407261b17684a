# Admission: memory and fairness on the server

## Problem

Memory was first come, first served, in four budgets of the transport and one of the HTTP gateway. A request took its whole
size at its header, and a response kept its memory until the client had read it. So, on b6cd9d4:

- One connection that did not read delayed another client's 4 KiB read by 18 s, and repair shared that budget.
- Two dozen slow uploads reserved all request memory. The special case against them dropped any upload below 1 Mbit/s.
- Four bulk uploads raised the p99 of small appends from 47 ms to 2.4 s on capped disks.
- HTTP dropped a steady reader of 10 kB/s.

## Design

`internal/base/admission` has every pool. Work at the server's speed holds its whole size in a pool that turns over quickly. Work
at a client's speed leaves that pool. One rule tells them apart in both directions: a transfer is slow if at its rate it would
hold its memory for over 2 s. It is measured over 500 ms, or over 50 ms while somebody waits.

| Part | Choice |
| --- | --- |
| Pool | The waiting client that holds least goes first. The last sixteenth is for clients that hold less than that |
| Client | A token, else a connection. The gateway puts its caller in the high half of the call ID, which old servers only echo |
| Fast body | Read straight into its buffer. If the pool is full, it first has to deliver 1/40 of itself in 50 ms |
| Slow body | 16 KiB chunks, taken as they arrive and joined at the end. When those run out, it waits for its whole size in a second pool, whose holders can always finish |
| Slow response | Dropped, and read again in pieces of 64 KiB, since visible bytes never change. A blocked write refers only to a 16 KiB copy |
| Connection | Its reader stops at a window of pending response bytes, which grows from 1 to 40 MiB and starts again when it is slow |
| Head's queue | Start-time fair queuing by bytes. Beside small writes the log has one large batch, or 25 ms of them |
| Gateway | Two clients, so that small requests share no connection with bulk ones. A write times out only without any progress |

## Options that were not built

- **Every body in chunks.** It costs a copy of each large blob, and memory alone does not suffice: 200 slow bodies advance together until the
  pool is full, and a banker's rule then lets one finish at a time, while a fast upload waits behind all of them.
- **Spilling slow bodies to disk.** It is the only way to let hundreds of slow 8 MiB uploads all advance. It would put unconfirmed
  bytes, and a new kind of file, on the log's disk.
- **A limit per connection on responses, without eviction.** The limit cannot be below one response, and 200 times 8 MiB is 1.6 GB.
- **`TCP_NOTSENT_LOWAT`** for the slow HTTP reader costs up to 10% of a fast one ([http-gateway.md](http-gateway.md)). Retrying the blocked write every 15 s costs nothing.

## Wrong guesses

- **Round robin is fair enough for the head's queue** ("Let clients take turns in the head's queues, and keep large batches few beside
  small writes"). It gives a client one turn per round, whatever the size. Fair queuing replaced it, and gives equal bytes in a unit test. But a `put`
  beside four 8 MiB appenders rose only from 0.27 to 0.31 of its share. The likely cause is in the client, whose window shrinks to one 1 MiB blob at that latency.
- **One large batch in the log bounds a small write's wait to one batch.** The p99 was 1,569 ms with batches of 420 ms. Small writes beyond the pipeline's
  depth were still queued when the large batch committed, and the next large one passed them. Batching them first gave 545 ms. These are single runs on a loaded machine.
- **One pool for all slow transfers.** 200 stalled downloads filled it, and 398 of 400 slow uploads were refused. With a pool for streams, none was.
- **A map update per reservation is free.** Cached 4 KiB reads cost 51.2 µs of CPU instead of 47.8, and fell from 151,500 to 146,500/s. The first eighth
  of a pool is now charged to nobody, and a connection's requests are in a slice.

## Measurements

`chainstore scenario neighbors CASE --duration 8s`, all 12 cases at once on an idle 32-core VM, in 3 alternating runs. "Before" is the commit "Test the
throughput window", which already has the client's flow control. "After" also has other work of the same day. The normal p99 is about 10 ms for appends and 8 ms for reads.

| Neighbors | Append p99 before, ms | After | Share of a large transfer before | After |
| --- | --- | --- | --- | --- |
| 200 stalled readers | 9.7 to 18.8 | 10.1 to 14.1 | 0.17 to 1.00 | 1.01 to 1.07 |
| 200 slow readers | No result in 60 s | 11.1 to 13.0 | | 0.96 to 1.03 |
| 200 stalled writers | 10.5 to 20.3 | 10.9 to 13.4 | 1.00 to 1.05 | 0.98 to 1.01 |
| 200 slow writers | 10.9 to 22.2 | 10.5 to 12.7 | 0.13 to 0.18 | 0.99 to 1.01 |
| The same four over HTTP | 10.5 to 21.7 | 10.0 to 12.7 | 0.96 to 1.21 | 0.98 to 1.03 |
| 4 bulk readers, also over HTTP | 17.6 to 25.9 | 16.8 to 20.6 | 0.79 to 1.47 | 1.32 to 1.91 |
| 4 bulk writers, disks of 20 MB/s | No result in 60 s | 448 to 474 | | 0.72 to 0.79 |
| The same over HTTP | 1,144 to 1,334 | 412 to 874 | 1.53 to 1.66 | 1.14 to 1.16 |

No operation failed after the change, and the peak memory was 416 MiB. The read p99 stayed within 1.7 times its normal value beside slow and stalled
neighbors. It was 2.0 to 2.6 times that beside bulk readers, who share the link, and 11 to 162 ms beside bulk writers.

Single runs on a loaded machine:

- A reader of 10 kB/s for 150 s got all of a 64 MiB object over HTTP. b6cd9d4 cut it off.
- One server had 200 stalled readers and 200 uploads of 8 MiB at 1 Mbit/s on each of its two ports, beside bulk appends and reads. It dropped no upload and peaked at 707 MiB.

The fast path, as medians of 3 alternating runs of 2 s on tmpfs. The second pair includes the other work, so it does not isolate admission.

| | Before | First version | Before | After |
| --- | --- | --- | --- | --- |
| 4 KiB appends/s, 512 connections | 107,600 | 106,800 | | |
| The same, pipelined on 8 | 104,900 | 104,900 | 109,000 | 99,000 |
| Mixed appends/s | 63,600 | 62,600 | | |
| 8 MiB appends/s | 105 | 111 | | |
| Cached 4 KiB reads/s | 151,500 | 146,500 | 160,000 | 150,600 |
| Cached 1 MiB reads/s | 4,660 | 4,850 | | |

## Limits

- Small reads, and pipelined small appends, are 3 to 9% slower. The removal of the map updates showed no gain in the second pair.
- A small append still waits for one whole large batch: 420 ms for 8 MiB at 20 MB/s. Only a blob that spans batches, a new disk format, would end that.
- Beyond 80 MiB of half-received bodies, 7 of 8 MiB advance at a time and the rest wait.
- The pools total 896 MiB. If all were full at once, or beside 19,000 connections, a server would exceed 1 GiB. No run came near that.
