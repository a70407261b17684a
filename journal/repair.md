# Repair speed and its effect on live appends

## Problem

A returning server should use 70% of the spare disk bandwidth and keep the live p99 within twice its normal value. When all replicas
share one disk, the first is never met and the second only in some runs. docs/failures.md has the current figures.

## The transfer

The first version fetched verified whole batches, one chunk in flight, because the next offset was known only from the reply. It ran at
210 to 435 MB/s on tmpfs on a busy machine. Chunks now ignore batch boundaries, 4 are in flight, and the receiver joins a batch that spans two.

Alternating on that busy machine with almost no live load: 508 and 505 MB/s against 425 and 492. That gain is within the noise. A profile of the new
version at about 950 MB/s shows 57% of the receiver's CPU in `pwritev`, most of it tmpfs allocating pages, so on tmpfs the single writer is the limit. An idle
machine gave 834 MB/s beside 100 MB/s of live load, with a p99 ratio of 1.15.

## The controller

The rate rises 15% per 100 ms until the mean commit latency exceeds a factor times its baseline, then falls 15%. A fixed rate was not built.
The first factor was 1.6. The commit latency excludes the head's wait of up to 3 ms for a fuller batch, so that left most of the p99 allowance unused,
and the disk was idle a third of the time. Alternating runs with a deficit of 4 GB on one disk:

| Factor | MB/s | Live p99 / without repair |
| --- | --- | --- |
| 1.6 | 200, 392, 378 | 25, 1.09, 1.19 |
| 2.0: **chosen** | 501, 487, 523 | 1.34, 21, 1.26 |

A higher factor was not tried. For a few writers the commit is nearly the whole latency, so it would break the target of 2 by design.

## Why the bandwidth target is missed

The spare bandwidth is that of a copy with four requests of 8 MiB in flight. A timeline shows that this copy itself raises the live p99 from 9 to about 100 ms,
since the device serves requests in order. So that reference breaks the latency target tenfold, and the controller gives up bandwidth to keep it.

## Why the p99 is sometimes 8 to 25 times normal

A prototype, which was not kept, printed the live latency, the repair rate and the device's counters every 100 ms. There were three guesses.

| Guess | Finding |
| --- | --- |
| The epoch change that admits the server | It stalls appends once, for a p99 of 50 to 85 ms in one interval. That decides the whole p99 only if repair takes under about 5 s |
| The receiver's garbage collector, at its memory limit | No: one slow period began before the server was admitted, when it was not on the appends' path |
| The virtual disk | The likely cause, see below |

Of 13 runs on idle VMs, 7 had a slow period. In the 4 with a timeline it began 2 to 17 s after the deficit was written, and lasted 14 s, 35 s or until the run was stopped. The p99 was mostly 40 to 130 ms,
with peaks of 500, although repair mostly ran near its floor, and between such periods it was 7 to 20 ms at up to 640 MB/s. One had the scrubber off. In another run the device was 93% busy with
490 MB/s, where it otherwise moved 1,200 MB/s at 65%, with requests of the same size. So the device is slower in those periods, and pacing cannot help.

A first test with one `fio` writer at 840 MB/s for 30 s saw no such period. A faster one [reproduces it without chainstore](missed-targets.md#the-disks-sustained-rate): the disk
falls to 490 MB/s after about 13 GB. No slow period occurred in 3 timelines with a deficit of 2 GB on a shared VM. A physical disk has not been measured.

The timelines also showed 120 MB/s more device reads than repair needed. Each 1 MiB step of the scrubber read 4 MiB ahead and discarded the rest. It now reads each byte once.
That did not remove the slow periods.

## The final runs

With the factor of 2.0, single runs on the disk gave ratios of 7.8 and 35, without a timeline. On tmpfs a deficit of 10 GB gave 545 MB/s and a ratio of 3.2, where the
earlier release had 834 MB/s and 1.15 on another VM. Alternating runs on an idle VM showed [no regression](missed-targets.md#repair). The likely cause is memory that the VM touched for the first time: 36 GiB had been touched beforehand, and the run needs about 40.

## What a kill makes repair fetch twice

The test's short `repair interrupted` (150 MB missing, two kills) once reported 1.023 copied bytes per missing byte, against a limit of 1.02. With every chunk logged, 38 runs on a busy machine gave 0.985 to 1.026, and 3 exceeded the limit.
The guesses were a resumption from a stale offset, the tail of an epoch in which the killed server was a member, and seals. None of them explains it.

| Bytes beyond the missing ones | Largest in one run |
| --- | --- |
| The part of the unfinished batch that had arrived, and the chunk that was being written, at a kill | 5.5 MiB |
| Epochs in which the server was a member, which it does lack but the figure's divisor omits | 308 KiB |
| A batch that `Fill` stored while a transfer of its range was running | 8 KiB |

A batch is verified and stored whole, and one with a 2 MiB blob spans up to six chunks. So a kill costs a constant: one batch and the chunks in flight. That is invisible in 3 GB, but twice that
constant exceeds 2% of 150 MB. The counter included the unfinished batch and omitted the chunks in flight, so the figure depended on the moment of the kills.

| Option | Result |
| --- | --- |
| Store unfinished batches and resume within one | Not built. It needs unverified bytes in the disk format and in recovery, to save a few MiB per crash |
| A larger deficit or limit in the test | Rejected: either would also admit more real duplicates |
| Count a batch once it is stored or discarded: **chosen** | It fetches no less. "Copied" now means verified and synced, as in the rules, and a stored batch that is fetched again still counts twice. 120 runs gave 0.971 to 1.001 |

A figure below 1 lacks what a process stored between its last status and the kill. The scenario no longer sees the constant, so `internal/server/repair/transfer_test.go` counts it at the source, in virtual
time, with a kill every 2 ms: at most one batch and four chunks are lost, and the next process fetches each byte that it lacks exactly once. The third row of the first table was a real duplicate, of up to a batch for
each retried write. A transfer now skips batches that were stored in the meantime.

## Figures before parallel repair

In `repair steady --deficit 10GB`, a tail copies what it missed beside 100 MB/s of live appends. It needs 60 GB of space.

| Storage | Repair rate | Of spare bandwidth (target 70%) | Live p99 (target 2 times normal) |
| --- | --- | --- | --- |
| tmpfs | 545 MB/s | **9%** | 24 ms, **3.2 times** |
| One shared disk | 279 MB/s | **16%** | 284 ms, **35 times** |

Repair copied each byte once, and live throughput held. **Both targets are missed.** Repair gives up bandwidth for latency, and this
disk has slow periods: shorter runs gave 1.3 to 21 times. A dedicated disk has not been measured.
