# Small cached reads

## Problem and roofline

Random reads of 4 KiB with TLS ran at 164,000/s and 92 µs of server CPU. The target is 300,000/s at 35 µs.
All figures are from a 32-core VM that also runs the clients, on tmpfs, with 256 connections of one read each. Its speed varied by up to half between runs, so compare only within one table.

`benchmarks/readbench` only receives a request, reads 4 KiB, computes the checksum and sends. It reached 331,000 and 256,000 reads/s, at 31 and 33 µs on each side. So the target is the roofline
of one request per packet there: a `sendmsg` on loopback includes the receiver's TCP and its wake-up. The product must also confirm its epoch.

| Share of the servers' CPU | Before | With reads from RAM |
| --- | --- | --- |
| Encrypt and send | 25% | 31% |
| The scheduler | 16% | 24% |
| Receive and dispatch | 15% | 22% |
| The index, mostly a catalog seek | 21% | 5% |
| Read and verify the payload | 12% | 9% |
| The task that confirms | 4% | 4% |

## Changes

- **Reads from RAM.** A cache finds a run by file and offset without the catalog, and `Store.ReadCached` reads it without blocking. Anything else takes the old path, which fills the cache. It costs up to 32 MiB more,
  and an uncached read one more `cachestat`; the latter was not timed. A table of decoded blocks was rejected, since each cold read would decode 128 records.
- **A few tasks per confirmation** answered those reads in turn. They are the default, since the [event loops](event-loops.md) are off.
- **A later spill.** Clients left a tail that needed over 0.5 ms, which it always does under load. Each member that serves reads runs its own confirmations, for few reads. The threshold is now 5 ms.
  This was not measured on separate machines, where a spill adds processors.
- **One batch per event loop and confirmation.** Posting each read by itself woke a loop for each, from the one task that confirms. These batches were [removed later](read-pacing.md).

Three alternating runs each, in thousands of reads/s and µs of the servers' CPU:

| Version | 256 connections | 64 connections with 16 reads each |
| --- | --- | --- |
| Before | 113, 134, 146 at 99 to 108 | 196, 197, 207 at 79 to 82 |
| Reads from RAM, each posted to its loop | 145, 161, 166 at 69 to 74 | 243, 252, 254 at 54 |
| The same, only at the tail | 163, 169, 177 at 52 to 54 | |
| The same, spread evenly | 156, 160, 162 at 76 to 78 | |
| Only at the tail, two confirmations in flight | 166, 167, 178 at 56 to 59 | |
| Only at the tail, 1,024 connections | 176, 185, 187 at 55 to 57 | |
| Only at the tail, without confirmations, which breaks P4 | 232, 232, 246 at 40 | |

In a later session of the VM, whose first runs lost much time to its host:

| Version | 256 connections | 64 connections with 16 reads each |
| --- | --- | --- |
| Reads from RAM by a few tasks, later spill: **the default** | 99, 142, 172 at 57 to 71 | 236, 272, 308 at 44 to 48 |
| Batches on the event loops | 144, 192, 203 at 47 to 63 | 226, 270, 281 at 47 to 51 |

The loops lose a little with pipelined clients. The switches are in the commit "Prototype: switches for confirmations and the choice of a member".

## What stands in the way

Even without confirmations the servers need 40 µs. Confirmations cost a quarter of the rate, mostly as waiting: a read waits for up to two round trips, and the loops sleep and wake meanwhile.
A lease would remove that, but would make P4 depend on a clock. The client needs 48 µs against the prototype's 31. Its profile is flat beyond the system calls, and it was not changed.

## Reads beside ingest

The target is twice the bytes of an ingest at half of the capacity, with a p99 of 50 ms. The ingest was 40,000 mixed appends/s, or 535 MB/s, with TLS. Runs took 6 s, which is too short for the archiver to start, with the event loops on.
In two of three rounds the VM's processors waited 60 to 160 s per run for its host. Their figures are in parentheses.

| Reads | Read MB/s | Read p99, ms | Append p99, ms |
| --- | --- | --- | --- |
| None | | | 16 (25, 40) |
| Ranges of 1 MiB, from another process | 1,860 (1,710, 1,840) | 20 (116, 1,910) | 13 (5,580, 6,140) |
| 80,000 single blobs/s, from other processes | 1,089 (843, 1,076) | **196** (650, 4,090) | 172 (179, 6,230) |
| The same in the writers' process, at most 4 in flight per connection | 964 (412, 701) | **264** (2,610, 6,460) | 268 (2,620, 6,470) |

Single blobs miss. The servers then use 13 of the 32 processors, and the clients share the rest. Whether the servers or the clients cause the tail was not traced.

The first runs gave 29,000 appends/s with equal latencies for reads and appends: one task of `bench` started at most 90,000 operations a second. With several tasks and no bound on the
operations in flight, one process fell to 20,000 appends/s and stayed there, while 37% of the processors were idle. The cause of that collapse was not found. Its appends waited longer than its reads.
