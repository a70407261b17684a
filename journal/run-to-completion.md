# One thread from the socket to the disk

Two changes were kept. A server sizes `GOMAXPROCS` from its CPU usage, and it writes the log through io_uring. Together they halve the CPU
per append at the archive's average load. They save 14% on 20 saturated chains, and almost nothing on one.

Unless stated, figures are three alternating runs on an idle 32-core VM with one ext4 disk, and CPU is that of the three servers per append.
Figures marked "shared" are single runs on a busy machine, with the variants side by side.

## Problem

At 7,100 mixed appends/s on 20 chains, an append cost 1,700 µs, against 65 at saturation. One chain at 355/s built 282 batches/s, and made
these calls per append (`perf trace -s`):

| Call | Count | Cause |
| --- | --- | --- |
| `nanosleep` | 14.7 | The runtime's monitor polls every 20 µs while a thread is in a system call |
| `futex` | 13.6 | Each task that becomes runnable wakes a thread for an idle processor |
| `epoll_pwait` | 13.6 | That thread finds nothing and polls |
| `recvfrom`, `sendmsg` | 13.4, 6.0 | The messages |
| `pwritev`, `fdatasync` | 2.4 each | The log |

That made 42 context switches, at 40 to 55 µs each in this VM, including the cold caches after one. The monitor alone took 22% of the CPU, the
scheduler 18%, the disk calls 25%. These suspects were innocent: an idle chain uses 20 ms/s, or 3%, for heartbeats and timers. The collector takes 1%.
A batch for the watermark alone needs a gap of 20 ms, and a healthy chain writes no probes.

## One processor instead of inline calls

The plan was to build, forward and write on the reading goroutine. Small frames already were written there. But a thread that blocks in the write leaves
nobody in the poller, and each timer or signal that remains still wakes a second thread. With `GOMAXPROCS=1` the runtime has no idle processor to wake, so
reader, builder and writer run in turn on one thread. The commit logic did not change, and the simulation runs it as before.

Neither half is enough. Shared, one chain at 355/s:

| | Growing file: µs | Switches | Overwritten file: µs | Switches |
| --- | --- | --- | --- | --- |
| Before | 2,277 | 43 | 2,062 | 40 |
| One processor alone | 2,073 | 42 | 1,866 | 35 |
| io_uring alone, a linked write and sync | 2,078 | 38 | 1,842* | 33 |
| Both | 1,646 | 25 | 1,410* | 20 |
| Both, one write with `RWF_DSYNC` (kept for overwrites) | | | 1,225 | 14 |
| The same without a worker: "Try submitting the log write without a worker" | | | 1,128 | 11 |
| No io_uring, and the runtime is not told: "Try blocking on the log write in place" | 1,300 | 16 | 1,118* | 14 |

\* Another run, in which the first row was 1,975.

The last two are cheaper, and were reverted. `io_uring_enter` can wait for a journal or a frozen filesystem, and a call that the runtime does not know about
stops the whole process. With the worker, a server under `fsfreeze` still answers.

## Results

"Before" is the same commit with 8 processors and ordinary calls.

| Work | Before | After |
| --- | --- | --- |
| 7,100 mixed/s on 20 chains, growing files: µs | 1,705, 1,725, 1,704 | 996, 966, 1,031 |
| Its p50; p99, ms | 6.7, 6.1, 6.6; 13.0, 12.4, 13.9 | 4.7, 4.6, 5.5; 11.0, 10.5, 12.3 |
| 20 chains on tmpfs, 4 KiB, saturated: µs | 74, 69, 71 | 60, 61, 61 |
| Its thousands/s | 236, 254, 246 | 259, 253, 250 |

A second series, on a later commit that has [direct offsets](direct-offsets.md) and [overwrites spare files](log-reuse.md):

| Work | Before | After |
| --- | --- | --- |
| 7,100 mixed/s on 20 chains: µs; switches | 1,651, 1,697, 1,547; 41 | 853, 856, 800; 15 |
| The kernel's own threads besides, µs | 41, 44, 39 | 75, 78, 65 |
| Its p50; p99, ms | 5.6, 6.1, 5.8; 19, 27, 19 | 4.6, 5.4, 4.8; 22, 27, 29 |
| 7,500 mixed/s on one chain, with reads and 8 MiB blobs: µs | 249, 251, 241 | 199, 207, 203 |
| Its p99, ms | 11.3, 12.8, 14.4 | 14.8, 15.3, 13.0 |
| 4 KiB, 512 connections: thousands/s; µs | 93, 86, 81; 71, 71, 73 | 89, 81, 78; 69, 71, 69 |
| Mixed on tmpfs: thousands/s; µs | 77, 72, 70; 116, 126, 130 | 76, 70, 72; 121, 128, 128 |
| One client: p50, ms; µs | 0.84, 0.84, 0.84; 1,276, 1,319, 1,299 | 0.91, 0.85, 0.71; 971, 981, 791 |
| The same with io_uring alone | | 0.94, 0.91, 0.87; 1,188, 1,138, 1,098 |

So there are costs. One saturated chain on disk was 3 to 6% slower in this series, and between 3% slower and 3% faster in the first. The worker adds about 0.07 ms to a lone append,
which the single processor wins back. The p99 at moderate load was higher in 5 of these 6 pairs, after being lower in all 3 of the first series. In the second, 60 servers were also writing zeros to the one disk.

Both series kept 60% of the processors busy. The fixed margin below, and spare files through io_uring, came afterwards and were not measured by themselves on an idle machine.

## Rules for the processors

Every 50 ms the server reads its CPU time. With less than a quarter of a core to spare it takes all 8. After 0.5 s it keeps its peak plus 0.4.

- **Margin.** At 4 KiB saturation, targets of 35, 60 and 80% utilization gave 68 to 76, 69 to 71 and 64 to 68 µs at equal throughput.
  The fixed margin is about as tight as the last for a busy server, and leaves a single processor more room.
- **Blocking calls.** Wrong guess: that the monitor frees a blocked thread's processor in 20 µs. After a quiet period it sleeps 10 ms at a time, and needs two
  passes. In a test program with a 30 ms call every 0.8 s, 12 of 15 calls delayed a timer by 8 to 18 ms. So reads, syncs and deletions first restore all processors
  (`platform.PrepareToBlock`), and then none did. A server without io_uring, or with a buffered log on a hard disk, thus behaves as before.
- **Idle.** One processor saved an idle server nothing (6.5 against 7 ms/s), so it keeps all for the next burst. It still wakes over 100 times per second.
  The timers were not merged: a third of that is 2% of the average load's CPU.

## Rules for the write

- An overwrite on ext4 or XFS is one write with `RWF_DSYNC`. On a loop device, both sent 2.9 cache flushes per append of 3 replicas, as `fdatasync` does.
- Anything else is a write linked to `fdatasync`. Before Linux 6.7, ext4 did not sync the size after a direct `RWF_DSYNC` write, and FUSE sends no sync for an asynchronous one.
- tmpfs gets ordinary calls. The worker lowered mixed appends from 69,500–74,300/s to 61,100–63,500.
- An asynchronous write can outlast a killed process and its directory lock. It keeps a lock on its file, for which recovery waits.
- Only a server with one disk used io_uring, [until later](log-writer.md#several-disks). Wrong guess: that the worker also completes the write. The submitting thread does, once it leaves its current
  system call. If it had meanwhile begun to read from a hung archive disk, the live log stopped. A thread of its own would bring back the context switches.
- If the kernel refuses io_uring, the server makes ordinary calls. That was checked under a seccomp filter.

## Sockets through io_uring: rejected

| 4 KiB | Thousands/s, one chain | µs | Thousands/s, 20 chains on tmpfs | µs |
| --- | --- | --- | --- | --- |
| The poller | 80.8, 90.3, 88.0 | 70, 64, 65 | 259, 253, 250 | 60, 61, 61 |
| "Try sending receipts in one io_uring submission" | 75.6, 83.5, 86.4 | 70, 67, 65 | 248, 271, 260 | 61, 56, 59 |
| "Try reading sockets through io_uring" | 68.1, 69.8, 76.2 | 94, 90, 87 | | |

Entering the kernel is under a tenth of a `sendmsg`. The rest is TCP and waking the client, which a submission of 32 does as often. A read through the ring saves the call that
returns `EAGAIN`, but its completion passes a dispatching goroutine, and runs on the thread that submitted it, which may be asleep. A multishot read was not built: it would take
bytes from a connection that admission has stopped.

## Rooflines

**Average load.** A batch needs 13 wake-ups. Each member has the worker and the completion. The head adds its timer and the watermark, the middle the batch and the watermark, and the tail
the batch and two offsets. An append adds its arrival. At 0.8 batches per append that is 11.4 switches, or 620 µs. So 500 µs needs fewer batches. With 6 ms between batches instead of 3,
an append cost 641 to 747 µs instead of 800 to 856, and its median rose by 1.4 ms. [batching.md](batching.md) has the delay that was chosen.

**Saturation.** The profile is flat: receipts 22%, reading sockets 12%, the poller and scheduler 11%, the disk 12%, forwarding 6%, the index 5%, copies, allocation and checksums about 4% each.
The monitor fell from 7% to under 1%, and the worker took that. One read and one receipt for each independent client are a third of the cost, and none of the attempts above removed any other item. 40 µs was not reached.
