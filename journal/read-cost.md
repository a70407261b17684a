# The cost of a single-blob read

## Problem

`blobs-beside-ingest` offers 80,000 reads and 40,000 appends a second, both of the mixed profile. Its targets are a p99 of 100 ms for reads and 50 ms for appends.
It had 0.2 to 0.8 s at best. Its servers took 14 to 17 processors, although `reads-tls` needs 55 to 60 µs per read.

"Quiet" figures are from a quiet 32-core machine (AMD EPYC). "Shared" ones are from 4 cores of a busy Xeon, and are only indications.

## Where the time goes

Processors in use at e3db9d4e, quiet. The first two rows are single runs, and the third is the best of three.

| Load | Head | Middle | Tail | Writers | Readers | Idle | p99 of appends; reads, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The appends alone | 5.3 | 2.4 | 1.8 | 5.2 | | 16.7 | 12 |
| The reads alone, for 6 s | 0.5 | 0.4 | 7.7 | | 10.0 | 12.6 | 183 |
| Both | 6.1 | 3.7 | 5.2 | 4.5 | 7.6 | 4.3 | 304; 380 |

So the puzzle has no hidden cause. The appends take 9.5 of the servers' 15 processors, and the reads add 5.5, or 69 µs each. A read of that profile has 13 KB, not 4.
The two loads alone need 33 processors, and fit into 28 only because queues make larger batches. In the other two runs the host took 1.5 and 2.3 processors, and the p99 was 2 to 10 s.
Two of three runs with the fixed pacer had 3 to 10 s without any steal: at that utilization, a backlog does not drain.

One read at 20,000 a second, shared, from profiles:

| Servers | µs |
| --- | --- |
| Confirmations at the tail, with their answers | 20 |
| Confirmations at the other two members | 18 |
| Encrypt and send | 11 |
| The tail's scheduler, much of it for confirmations | 10 |
| Find, read and verify the bytes | 6 |
| Receive and dispatch | 6 |

Confirmations follow each other without a gap, so their cost per second hardly depends on the rate. With saturated cores they are slower and fewer, and a whole read takes 28 to 35 µs.

The reader takes 64 µs: system calls 10, the scheduler 9, the result's allocation and copy 7.5, AES-GCM 5, the generator's comparison and timer 8, and a flat rest.

These suspects were not found in any profile or trace:

- **Locks and the catalog.** The tail waited 0.12 s for mutexes in 13 s. The catalog had 1% of its CPU, and the cached index 2 µs per read.
- **Whole-block checksums.** A blob has its own blocks, and a pack's have 4 KiB. All CRCs take 2 µs.
- **Direct reads.** Cached reads take one `cachestat` and one `preadv2`.

The archiver adds bursts. All three members pack the same window at once, as fast as tmpfs allows. On 4 shared cores with packs of 512 MiB, that raised the reads' p99 from 5 to 167 ms for one second.

## Attempts

| Change | Result |
| --- | --- |
| One batch per confirmation, and turns of 16 ([read-pacing.md](read-pacing.md)) | Kept for the bug. Shared, 256 connections: 69,000 and 68,000 reads/s against 53,000 and 49,000, probably because fewer left the tail. Quiet: no change |
| A pack's block is verified by the CRC's residue, so that no 120 bytes are left to the table | Kept. 11.2 to 15.0 GB/s, which is 0.4 µs per read |
| A turn writes its responses itself, instead of starting a task for a connection with further reads (6dad3336) | Rejected. Shared: 76, 76, 83 µs against 76, 76, 77 in an open loop, and 33, 29, 28 against 35, 27, 28 in a closed one. Quiet `reads-tls`: 168,000 and 165,000/s against 164,000 and 172,000 |
| Rounds of 64 reads per processor | Rejected. Shared: 49,000 to 62,000/s against 49,000 to 60,000 |
| Leave the tail only for a member that is three times faster | Rejected. Shared: 42,000 to 50,000/s against 43,000 to 54,000 |
| Never leave the tail | Rejected, though it gave 49,000 to 60,000/s there. It gains only where the members share their processors, and loses two thirds of a real chain's capacity |
| Ask one other member instead of both | Not built. A lone survivor can start an epoch, so the other two would serve reads in an older one (P4) |
| Tasks that keep their stacks | Not built. Stack growth was 5 to 7% of the tail, but only while confirmations were small |

The switches are in 22aa1ab3.

### Larger confirmations

With 32 or more connections in the last 4 ms, a batch waited up to 1 ms for one read per four of them (3a0b1516). Closed loops keep about that share in a confirmation anyway.

| | Without | With |
| --- | --- | --- |
| Shared, 20,000 reads/s: µs; p50 in ms | 84, 85; 0.3, 0.6 | 54, 55; 1.4, 1.4 |
| Quiet, `blobs-beside-ingest`: µs per operation | 123, 121, 130 | 124, 125, 128 |
| Its appends' p99, ms | 9,716 (steal), 282, 888 | 4,147 (steal), 493, 535 |
| Its reads' p99, ms | 1,709 (steal), 588, 2,259 | 1,351 (steal), 495, 541 |
| Quiet, `reads-tls`, thousands/s | 99 (steal), 177 | 107 (steal), 168 |
| Quiet, `reads-pipelined-tls` | 353 | 357 |

It was rejected. It saves a third of the CPU while processors are idle, and nothing measurable once they are scarce, since slow confirmations are large by themselves.
On another such VM, e3db9d4e had 164,000 and 172,000 in `reads-tls`, and 272,000 pipelined. Most of the latter's rise is probably from flushers that yield, since the pacer's fix alone gave 266,000.
Closed-loop ranges of 1 MiB had 2,170 and 2,240 MB/s before, and 2,360 and 2,440 after, shared. `ranges-beside-ingest` itself was not run.

## What stands in the way

**Both targets are missed.** The best run had a p99 of 282 ms for appends and 588 ms for reads. Its p99 by second, in ms, quiet:

| Second | 1 to 2 | 3 to 6 | 7 to 14 | 15 to 16 | 17 to 20 |
| --- | --- | --- | --- | --- | --- |
| Appends | 212 to 319 | 15 to 28 | 24 to 65 | 158 | 36 to 81 |
| Reads | 801 to 1,023 | 31 to 60 | 50 to 95 | 228 to 233 | 61 to 87 |

- **The processors.** 27 to 29 of 32 are busy, 12 of them in the generators. A disturbance therefore takes seconds to drain, and with 1.4 to 2 processors of steal it never does.
- **The start.** Every run has a backlog in its first 2 to 10 s, which alone decides the p99. The reads alone show it too (p99 183 to 437 ms in 6 s), and the appends alone do not.
  It remains without archive disks, and without reads at other members. Its cause is **not proven**. The readers start at their full rate, on cold caches of runs and with few processors and buffers.
  One lead: in a shared trace of such a start, 1,405 reads waited for the write lock of `ChunkRunCache`, typically 9 ms and up to 50. Writers alternate with readers there, and meanwhile more reads miss.
  The commit "Try a cache of runs whose writers never wait" removes that wait. Its first second had a p99 of 154 to 1,184 ms against 84 to 1,261, in five shared runs each. That shows nothing, so it was reverted. It needs a quiet machine.
- **Probably the archiver.** A second backlog begins at about 15 s in the runs with archive disks. One run without them had 16 to 76 ms for appends and 51 to 88 ms for reads throughout its second half.

So the steady state without the archiver is near both targets. The tail alone cannot carry this load on that machine: without reads at other members it answered 57,000 a second.
