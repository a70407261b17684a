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
