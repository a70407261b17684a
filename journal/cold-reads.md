# Cold reads

## Problem

Random uncached 4 KiB reads ran at 28,600/s where `fio` gave 104,000. The first guess was readahead, but `POSIX_FADV_RANDOM`
changed nothing. The explanation that fits the runs below: a goroutine that blocks in `pread` keeps its processor until the
runtime's monitor takes it away, so few reads reach the device at a time, whatever the number of goroutines.

## Options

Single 1 s runs with 256 connections, on three VMs. The variants in this file were switches of prototypes that were not kept.

| Variant | Cold reads/s | CPU per read |
| --- | --- | --- |
| Blocking `pread` | 28,600 | 147 µs |
| With `POSIX_FADV_RANDOM` (`RAND=1`) | 28,600 | 154 µs |
| Try `RWF_NOWAIT`, start the read with `POSIX_FADV_WILLNEED`, and let 3 threads block (`SLOTS=3`) | 64,600 | 111 µs |
| Both | 64,700 | 109 µs |
| `SLOTS=3` and one stack growth (`GROW=1`): **chosen** | 73,000 | 95 µs |
| The same with 1 or 6 threads | 40,300, 48,900 | 128, 110 µs |

The queue keeps the device busy, because each read has started before its goroutine waits. A wait ends after 10 ms, so that
a hung disk cannot stop the reads of others. The limit of 3 rests on one run each, with 8 processors and this device.
Alone, the queue took long ranges over interleaved blobs from 145 to 724 MB/s on a data set that was soon cached, and cost
cached reads 2%.

## Stack growth

Each read has a new goroutine, and the catalog's calls are deep: `runtime.morestack` was 13.5% of the tail's CPU time. Growing
the stack once, while it has few frames, took cached reads from 147,000 to 166,000/s and from 51 to 43 µs (one run each).

## Roofline

Blobs are not aligned to pages, so a 4 KiB blob is one request of 8 KiB. The device's limit is mostly in requests: `fio` gave 147,000 and
154,000/s at 4 KiB, and 132,000/s at 8 KiB in the same runs. So one request per blob can reach 85 to 90% of the 4 KiB rate. Direct reads of
4,608 bytes at 512-byte alignment would halve the bytes, but `fio` gave only 65,000/s for them beside 111,000 at 4 KiB, because the physical
sector is 4 KiB. They were not built.

## Long ranges over interleaved blobs

A 1 MiB range of 4 KiB blobs cost 15 ms of CPU and 2.5 device bytes per payload byte. In the tail's profile 75% was under `preadv2`: 30% waiting for a tag
of the device's queue, and 21% spinning on locks, since 64 requests had 32 tasks each. The kernel's read-ahead also loaded other files' blobs
whenever a page beside the missing one was cached. The index was not visible in the profile: it is one scan per range.

The table has single 1 s runs on a 1 GB data set, in MB/s.

| Variant | MB/s | CPU per MiB |
| --- | --- | --- |
| 32 tasks read | 386, 408 | 13 to 15 ms |
| With `POSIX_FADV_RANDOM` | 698, 649 | 8 to 10 ms |
| First `POSIX_FADV_WILLNEED` for every blob, from 2 threads at a time: **chosen** | 936, 687, 732, 609 | 4 to 5 ms |
| The same from 1 or 4 threads | 424, 605 | 4.5, 6 ms |
| The same from any number of threads | 322, 337 | 12 ms |
| From 2 threads, and then only 1 or 4 tasks read | 540, 659 | 4 to 5 ms |

The first draft had no limit, on the guess that read-ahead was the whole cost; the row without one refuted that. The limit is per device, so a hung
disk blocks no other. Payloads less than 16 KiB apart are one prefetch, because a file that was written alone would otherwise become one request per blob:
it reads at 2,430 MB/s against 2,360 before. `POSIX_FADV_RANDOM` was not adopted, since it would also end the read-ahead of large blobs.

A cached range must not wait for those threads, so a one-byte `RWF_NOWAIT` read probes it first. A probe per blob cost cached ranges 9%, and one in eight costs nothing measurable.

Medians of 3 alternating runs, with the worst in parentheses:

| Case | Before | After |
| --- | --- | --- |
| 3 GB data set, on a shared machine where `fio` gave 505 MB/s | 327 MB/s (309), 16 ms per MiB | 391 MB/s (379), 7.9 ms |
| Its device bytes per payload byte | 2.6 | 1.9 |
| 1 GB data set | 347 MB/s (301), 14 ms per MiB | 1,000 MB/s (966), 4.2 ms |
| Cached ranges | 3,510 MB/s (3,170) | 3,650 MB/s (3,580) |
| Cached 4 KiB reads, whose path did not change | 161,000/s (155,000) | 158,000/s (151,000) |

The first row is the cold figure, 77% of `fio`. In the 1 GB case the run loads nearly the whole data set, and over half of the pages are then cache hits.

## Random 4 KiB reads: still missed

A cold read costs 80 to 100 µs of the tail's 8 processors, against 45 µs for a cached one, and up to 3 of them are blocked. That caps it near 75,000/s, or half of `fio`. The
profile is flat: the read calls 31% (of which submission is 11 points), the reply 20%, the index lookup 15%, reading requests 9%, the scheduler 7%.

| Attempt, single runs on two VMs | Thousand reads/s | Default on that VM |
| --- | --- | --- |
| `POSIX_FADV_RANDOM`; the same without the `POSIX_FADV_WILLNEED` call | 69, 75 | 72 |
| `POSIX_FADV_RANDOM` with 2 blocked threads | 70 | 72 |
| Yield and retry 1 or 4 times before blocking | 61, 64 | 60 |
| 16 processors | 68 | 72 |
| 16 processors and 6 blocked threads, with `POSIX_FADV_RANDOM`; with one yield | 95; 79 | 72; 60 |
| 32 processors and 8 blocked threads, with `POSIX_FADV_RANDOM` | 88 | 72 |

Only more processors helped, and only with more blocked threads. So that limit is now 3/8 of `GOMAXPROCS`, and a read-heavy server can be given 16. The default stays 8,
because 16 raised the CPU per cached read from 46 to 55 µs and gains appends nothing.

io_uring was not built. It could remove the blocked threads, the context switches and the device notifications, which are about 15% of the profile, and that is short of
the 50% more that the target needs. Direct reads would also leave the page cache empty, since appends bypass it, and so end cached reads.

## A ring, and more processors

io_uring was built after all, as one ring on which concurrent reads share a submission. The variants are switches of the commit "Add switches for a ring of reads and for measured batch delays".
Three alternating runs of 1 s on a data set of 1 GB, which is partly cached by the end. `fio` gave 144, 171 and 112 thousand reads/s.

| Variant | Thousand reads/s | CPU per read, µs |
| --- | --- | --- |
| 8 processors, 3 blocked threads | 72, 73, 75 | 95 |
| The ring | 73, 79, 80 | 95 |
| The ring, with `POSIX_FADV_RANDOM` | 77, 93, 90 | 87 |
| 16 processors, 6 blocked threads | 75, 70, 75 | 129 |
| The same with `POSIX_FADV_RANDOM` | 108, 106, 114 | 105 |

Neither more processors nor the end of read-ahead was enough alone, which is why earlier runs had dismissed each. The ring was reverted: it gained less, and would need one instance per device. It was not tried with 16 processors.

The product takes up to 16 processors while it makes over 20,000 blocking calls a second. A client's small read starts its own range with `POSIX_FADV_WILLNEED`, so other readers of the file keep their read-ahead.
That gave 89,000 and 84,000 reads/s on 2 GB, beside 73,000 for b6cd9d4, at 120 µs instead of 95. It is 49 to 61% of `fio`, and below the prototype; the larger data set may explain that.
The roofline is still 85 to 90%. Spreading small reads over all three members was not built.
