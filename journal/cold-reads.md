# Cold reads

## Problem

Random uncached 4 KiB reads ran at 28,600/s where `fio` gave 104,000. The first guess was readahead, but `POSIX_FADV_RANDOM`
changed nothing. The explanation that fits the runs below: a goroutine that blocks in `pread` keeps its processor until the
runtime's monitor takes it away, so few reads reach the device at a time, whatever the number of goroutines.

## Options

Single 1 s runs with 256 connections, on three VMs. The switches are in the tag `experiment/trade-offs`.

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
cached reads 2%. io_uring was not tried.

## Stack growth

Each read has a new goroutine, and the catalog's calls are deep: `runtime.morestack` was 13.5% of the tail's CPU time. Growing
the stack once, while it has few frames, took cached reads from 147,000 to 166,000/s and from 51 to 43 µs (one run each).

## What remains

68,000/s is 43% of `fio`'s rate but 92% of its bytes, because an unaligned 4 KiB blob takes two pages. The tail also spends
about 100 µs per read on 8 processors, which caps it near 80,000/s: the reply 20%, the read calls 20%, the index lookup 17%.
Aligning payloads would halve the device's bytes and needs a new batch format.
