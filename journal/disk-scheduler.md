# One scheduler per disk

Hard-disk figures come from the emulator, which is a model, on a shared machine. See [the baseline](hard-disk-baseline.md) and [the later results](hard-disk-results.md).

## Problem

Nothing bounded the reads in a device. A sync is about five device requests in sequence, and each waited behind every
queued read. At 2,000 appends/s, readers raised append p99 from 0.15 s to between 2 and 24 s, and healthy members were evicted.

## Design

The alternatives in this section were reasoned about, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who executes | The caller, after a turn is granted. The live log takes a mutex twice and never waits. | A dispatcher thread per disk: two hand-overs on every sync. |
| Depth | The work that the device completes in 20 ms, or 10 ms beside a live log, from busy time per completed work. | A fixed depth fits one device. The `rotational` flag is wrong for capped cloud disks and arrays. A latency target of a few ms leaves an array of 12 hard disks at depth 1. |
| Live log on a hard disk | One other operation of at most 1 MiB, then a pause as long as it took. | Strict priority starves reads, because group commit keeps the disk busy. Making the log wait puts the queue on its path. |
| Shares | Start-time fair queueing over measured disk time: small reads 30%, scans 25%, archiving 25%, repair 15%, scrubbing 5%. Clients of a class take turns. | Shares of bytes or requests: a request costs 8 to 50 ms. |
| Merging and read-ahead | Into the page cache, on a task of its own. Requesters share a load, and can leave a hung one. | Private buffers: 8 MiB for each of 80 disks exceeds the memory limit. |
| A hung disk | No completion for 2 s sends reads to a peer, and for 10 s fails the disk. A disk that takes over 250 ms per seek gets one read at a time. | A timeout per request, which fires on a busy disk. |
| Refusals | Only for clients' requests. | For background work too: every scanner would have to tell a refusal from damage. |

In the simulated devices of the tests, the same rule gives depth 2 on a hard disk, at most 40 on an array of 12, and 256 on an SSD.
A small read just behind the previous one is not a measurement: a hard disk serves it from its cache, and the window would
open for the next burst of seeks.

A cached read must not queue, so it needs a test that starts no I/O. `RWF_NOWAIT` starts read-ahead on recent kernels, and
`cachestat` counts pages that are still being read. The code uses both. Without `cachestat` (before Linux 6.5) it uses the first alone.

Pebble's uncached table reads queue as small reads of the server itself, because Pebble does not say for whom it reads. Its
writes do not queue, and neither do index files, projections and recovery, which appends or epoch changes wait for.

## Appends beside reads, without archive disks

`diskbench -duration 8s -data-size 1500MB beside-no-archive`, one run, with the scheduler as the only change. No append failed
and no epoch changed.

| Beside | Append p99, ms | Ratio | b6cd9d4, four runs |
| --- | --- | --- | --- |
| Nothing | 123 | | 123 to 183 |
| 1 reader | 162 | 1.3 | 538 to 8,446 |
| 16 readers | 166 | 1.3 | 187 to 9,708 |
| 256 readers | 173 | 1.4 | 2,292 to 24,133 |
| Random reads | 158 | 1.3 | 128 to 522 |
| `verify` | 183 | 1.5 | 1,203 to 1,597 |

In that run 16 readers received only 0.5 MB/s, and 256 nothing, although the disks read 30 MB/s. A client's eight requests
took turns, so none finished. A request that has begun now goes before the client's others.

## SSD and page cache

The cases of `benchmarks/suite.sh reads` with smaller data sets, 1 s each, three alternating runs on a quiet machine.

| Case | Before | First version |
| --- | --- | --- |
| Cached 4 KiB, thousand reads/s | 144, 151, 129 | 156, 148, 136 |
| Cold 4 KiB | 61, 70, 69 | 67, 67, 75 |
| Cold 1 MiB, MB/s | 1,000, 2,980, 2,676 | 2,948, 3,009, 3,069 |
| Cold 1 MiB ranges of interleaved 4 KiB blobs | 733, 628, 734 | 696, 481, 643 |
| Cached ranges | 3,386, 3,263, 3,143 | 2,923, 2,621, 3,217 |

The first version waited for each blob of a load with a system call. It also fixed the size of a request's turns when the
request began, so the first requests after a write load kept turns of two blobs, and p99 rose from 190 to 450 ms.
Both are changed. The result has not been measured on a quiet machine.

## Reads of packs

`diskbench -duration 5s -prefixes 112 -repeat 3 readers get random-reads`: 4 GiB in packs of 1 GiB, so that runs are as long as
with 450 prefixes in packs of 4 GiB. The scrubber ran. Other work kept the load average of the 32 cores at 50 to 100. No read failed or differed.

| Work | Runs | Target |
| --- | --- | --- |
| `Cat`, MB/s | 186, 171, 190 | 120 |
| The `cat` command, one process per prefix of about 38 MB | 110, 98, 117 | 120 |
| 16 readers | 715, 630, 655 | 480 |
| 256 readers | 709, 698, 712 | 90% of 16 |
| `get`: Go client; command; HTTP | 477, 442, 445; 463, 446, 395; 472, 461, 474 | 480 |
| The same with sorted loads, one run | 493; 468; 471 | |
| The same at a load average of 130 to 410 | 480, 384, 452; 373, 309, 455; 399, 377, 440 | |
| Seeks per random 4 KiB read, with the scrubber's | 1.09, 1.12, 1.17 | 1.5 |
| Their p99 beside 16 readers, ms | 114, 107, 157 | 200 |

The command spends 65 ms of about 330 ms per prefix on starting. Buffering its output showed no gain in one run on a busier machine.

Without archive disks, in three later runs, append p99 was 119, 128 and 123 ms alone. Beside 256 readers it was 210, 202 and 218, and beside `verify`
202, 229 and 199. Reads of unpacked small blobs stay at 2 to 8 MB/s, a seek each.

With archive disks at 7,500 appends/s, no append failed and no epoch changed beside any read. The p99 ratio is unknown: at a load average of
130 to 440, p99 was 23 to 181 ms alone and 24 ms to 4.4 s beside reads.

### One large object

A pack is on one disk of each member, so the tail alone gives at most 200 MB/s. Striping packs over disks would multiply what a lost
disk damages, and reading out of order needs a seekable destination. Neither was built. Instead the client alternates between the members in stripes
of 16 MiB, with 80 MiB in flight, and `Cat` chooses a member by file. A member that refuses or is silent is left to the tail. The cost is that long reads
use the head's processors and page cache too. The roofline is 3 x 182 MB/s, less 5% for the scrubber. Single runs:

| Step | MB/s | What a trace of the loads showed before it |
| --- | --- | --- |
| Stripes | 374 to 438 | |
| Turns of 8.25 MiB; the next sequential load starts early | 410 to 429 | Two requests of 4 MiB missed a turn of 8 MiB by their checksums. |
| It starts only once the previous one is submitted | 442 to 485 | The early start gained nothing: both loads' requests interleaved, and a stripe took 109 ms instead of 92. |
| A client's nearby loads are sorted | 384 to 493 | A stripe's pieces arrive in any order. The gain is within the noise. |

A stripe seemed to cost two seeks instead of one. A trace of the device showed one. The others were the scrubber's, which read a pack's header before each
step of 4 MiB, and took 11% of the disk for 10 MB/s. It now remembers the header and reads 8 MiB, which takes 7%.

Saving the scrubber's position is a write of class Live. For a second afterwards the disk counted as a log disk, whose turns are 1 MiB. Two outstanding chunks of the
archiver then alternated, with a seek per MiB. Archive disks now ignore that class.

### Many readers

With 256 readers, each client's pieces shrank with its share of the disks, to below the 256 KiB that got read-ahead. A read of over 64 KiB now also reads ahead
if it starts a run or follows cached bytes. In single runs the seeks were then 11% above those of 16 readers, against 35% before.

### Listings

Listings of chunks were small reads at first. Each `Cat` sends up to 16 at once, so a random read beside 16 of them had a p99 of 223 ms.
As scans they gave 89 ms.

## Leaving a hung archive disk

The first version refused only queued requests, on the guess that the client would repeat the few inside the device. But an append's lookup
holds its claim, so every repeat waited too. On archive disks a request's operations now run on other tasks, with private buffers where the page
cache does not serve. The read-back for a repeated write hung in the same way, and bypassed the queue, so the disk was never found hung.

A repeated write of a record on the hung disk still gets `unavailable` until the disk has failed and its pack is copied again, because its
receipt needs every member's copy. On a log disk that is not seek-limited, a read inside the device still waits for it.
