# The log writer

Figures are from a shared machine (4 cores of a VM with a load average of 50 to 110) unless stated, so they give CPU time and not rates.
`BenchmarkLiveLog` in `internal/storage` drives a store alone, with batches of 1 MiB at up to 2.1 GB/s.

## Problem

One task per member writes the log, so it is a serial stage. On tmpfs it needed 0.5 ns per byte and 0.8 µs per record: 80 to 110% of a core at 2 GB/s.
It shared the store's mutex with everything else, and a log's write lock with repair. Only a server with exactly one disk used io_uring.

## Roofline

A file of 256 MiB on tmpfs, in ns per byte, as ranges of 3 rounds of one thread:

| Preparation | Prepare | Write | Read | Free |
| --- | --- | --- | --- | --- |
| None: the write appends | | 0.50–0.52 | 0.25–0.28 | 0.10–0.15 |
| `fallocate` | 0.37–0.39 | 0.28–0.31 | 0.25–0.27 | 0.07–0.15 |
| Zeros | 0.35–0.42 | 0.31–0.36 | 0.21–0.23 | 0.07–0.14 |
| `MADV_COLLAPSE` into huge pages (chosen) | 0.21–0.23 | 0.17–0.19 | 0.13–0.14 | under 0.01 |

The copy itself takes 0.16, so the last row puts the writer at its limit, 5.5 GB/s. It is also the only one that lowers the total.
**This gain exists only on tmpfs.** A direct write to a device allocates no pages and copies nothing.

A file per lane was not built. It would change the format, and one writer now sustains 2.1 GB/s in about half of its time.
Writing through a mapping on several threads was rejected on paper: a fault per small page costs more than the write.

## What each change gains

| Change | Gain |
| --- | --- |
| A package and a mutex of its own | None was expected or measured. A write takes the store's mutex four times, each for a few map lookups |
| Indexing through a queue, with huge pages | The writer's CPU per blob fell from 1.60 to 1.17 µs at 4 KiB, and from 5.0 to 3.8 µs at 13.4 KB with 9,000 files. Indexing is 1.1 µs of the latter |
| Huge pages alone, 8 MiB blobs | 3.7 to 2.5–3.0 ms per blob. Unpaced, the writer outruns the allocation and appends part of the time |
| Locks by range | Repair writes several segments of one log at once, and the live log never waits for its turn on a disk. Not measured alone |
| No copy of a detached write | 0.12 ns per byte, measured on packs. It applies to the live log with several log disks too |

The first version mapped the whole file for `MADV_COLLAPSE`, which added 256 MiB to the server's resident memory. It now maps 2 MiB at a time.

It also raised the p99 at 7,500 mixed appends/s with TLS. The allocation takes 50 ms, and a quiet server gave up its spare processors meanwhile. Three alternating runs of 8 s:

| | p99, ms |
| --- | --- |
| One `PrepareToBlock` per file | 24.9, 43.2, 26.1 |
| No allocation below 250 MB/s | 6.7, 7.8, 8.7 |
| One `PrepareToBlock` per huge page (chosen) | 5.3, 5.6, 5.8 |

## Indexing

A write only queues its batches' entries. A task indexes them once 512 have gathered, so a lightly loaded server wakes no task per batch.
Every query first indexes what is queued, which makes a record visible as soon as its write has returned.

Indexing during the device's sync was rejected on paper. It gains nothing on tmpfs, and a failed write would have to be taken out of the index again.

## Several disks

The restriction of io_uring to one disk had lost its reason when [the writing goroutine was locked to its thread](bugs/K15.md), so it was removed.
With several log disks, a caller must be able to leave a write on a hung disk. That took two goroutines and a copy for each sync. Now the write and its sync are one
call on one goroutine, which holds a reference to the batches' buffers. A long-lived goroutine per disk was not built: it needs the same two handovers, starting one
takes under 1 µs, and a mark would wait behind the next batch.

With TLS on one ext4 disk, against the commit before these changes and the indexing queue. Three runs each, side by side at 355 appends/s and alternating otherwise:

| Layout and load | CPU per append before, µs | After |
| --- | --- | --- |
| 2 archive disks, 355 mixed/s | 848, 998, 944 | 854, 783, 741 |
| 2 log disks, 355 mixed/s | 1,158, 1,176, 1,249 | 859, 936, 938 |
| 2 log disks, mixed, 512 connections | 114, 113, 123 | 96, 101, 102 |

The median at 355/s rose by 0.2 to 1.0 ms, from about 4.5, because io_uring passes each write through more threads. On an emulated hard log disk, `diskbench no-ssd` kept its rate, and its p50 and p99 did not rise.

## How to submit a write

A lone append waits for two writes on each member, the batch and its mark. Through io_uring each wakes up to five threads: a worker, one that takes over the processor, the submitter for the
completion, the poller, and the submitter again. The commit "Try other ways to submit the log write" has these variants. One run at 355 mixed appends/s, all side by side:

| Variant | CPU per append, µs | Switches per append | Verdict |
| --- | --- | --- | --- |
| Linux AIO, with a raw system call | 443 | 14 | A frozen filesystem would stop the process |
| io_uring without a locked thread | 466 | 15 | [The completion can wait behind a hung disk](bugs/K15.md) |
| Linux AIO | 495 | 20 | Safe, but a second mechanism for 7%, and only for overwrites |
| io_uring | 531 | 23 | Kept for a write after a pause |
| A blocking write that hands over its processor at once | 595 | 31 | It needs the runtime's private functions |
| A blocking write with `RWF_DSYNC` | 662 | 36 | Chosen while nearly all writes follow one another within 2 ms |

The blocking write costs the most at low load, because the server then keeps all processors. But its own thread gets the device's interrupt, so it is the fastest when somebody waits.
One client with 4 KiB blobs, with real-time priority on the shared machine, in four alternating runs:

| | p50, ms | Appends/s | CPU per append, µs |
| --- | --- | --- | --- |
| Always io_uring | 0.73, 0.64, 0.82, 0.57 | 613, 627, 458, 676 | 1,016, 905, 1,180, 750 |
| Blocking when back to back | 0.52, 0.57, 0.43, 0.41 | 1,111, 1,189, 1,247, 1,444 | 925, 988, 644, 606 |

A busy machine exaggerates the cost of each wake-up. On a quiet 32-core one, three alternating runs gave:

| | Always io_uring | Blocking after each gap under 2 ms |
| --- | --- | --- |
| One client, p50 in ms | 1.71, 1.33, 1.41 | 1.24, 1.34, 1.32 |
| The same with TLS, 2 log and 2 archive disks | 1.78, 1.80, 1.85 | 1.53, 1.58, 1.76 |
| 4 KiB, 512 connections, thousands/s | 67, 72, 68 | 83, 80, 78 |
| CPU per append at 355 mixed/s, µs | 976, 951, 1,032 | 1,029, 1,113, 1,155 |
| The same at 7,500/s | 203, 175, 201 | 228, 256, 265 |

Wrong guess: that an open load has no short gaps. It has some, and each one restored all processors. Writes now block only while at least 8 gaps in 9 are short.
On the shared machine, an append at 7,500/s then took 75 to 76 µs, against 89 to 100 before and 74 to 75 with io_uring alone, and a lone client kept its p50. That was not repeated on the quiet machine.
An append after a pause gains nothing.

## The archiver

On tmpfs it costs 1.9 ns per byte with 8 MiB blobs, and about 3 with 9,000 files. If it keeps up, that is 75 to 120 µs per mixed append on three servers, so **the target of 100 µs is missed with archive disks**.

| Work, 8 MiB blobs | ns per byte | On a device |
| --- | --- | --- |
| The first pass reads and verifies the segments | 0.28 | The same, and pages of the cache |
| The second pass reads, verifies and encodes | 0.35 | The same |
| A copy for the detached write | 0.12 | Removed |
| Writing the pack | about 0.55 | Direct |
| Reading it back: the read, a copy for the detached call, checksums | about 0.33 | The last two |
| Fingerprints of the recycled segments | 0.11 | The same |

Allocating a pack in huge pages saved up to a tenth of the CPU, but nothing overlapped the allocation, and 5 packs took 8 to 11 s instead of 6. It was not kept.
A first pass that reads only the metadata of cached segments could save 0.2. It was not built, because it would find a damaged payload only after most of a pack is written.
