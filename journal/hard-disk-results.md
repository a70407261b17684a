# Results on emulated hard disks

The emulator is a model and not hardware. [The baseline](hard-disk-baseline.md) has b6cd9d4, with three runs of each case that it can run. Those were shorter and had
2 GiB of data, so only large ratios mean something. [The first series](#the-first-series) preceded the changes that its misses led to.

## Method

`diskbench`: one chain, a tmpfs log and 4 archive disks per server, 450 connections and prefixes (Zipf 0.5), mixed sizes, a cold page cache.
A **bold** figure is from commit `7f9dd9e` on an otherwise idle 32-core VM, whose memory had been touched once, with at most two cases at a time.
The others are from `6daf079`, which differs only in gateways, token checks and metrics, on 10 cores of a busy VM. Cells list every run in order.

| Case | Flags |
| --- | --- |
| `ingest` | `-scale 1`: 3 minutes, packs of 4 GiB, a log disk of 12 GiB |
| `saturated` | `-duration 72s -pack-size 2GiB -log-size 16GiB` |
| `no-ssd` | `-duration 45s`, with packs of 1 GiB |
| `readers` | `-scale 1 -log-size 9GiB`: 16 GiB in packs of 4 GiB. The steps with many readers read all of it |
| `get`; `random-reads` | `-data-size 8GiB -pack-size 4GiB -log-size 6GiB -duration 25s`; `-duration 10s` |
| `beside` | `-duration 16s -data-size 3GiB -pack-size 1GiB -log-size 3584MiB` |
| `beside-no-archive` | `-duration 10s -data-size 1500MB`; with the admission `-duration 60s -data-size 3GiB` |
| `repair` | `-scale 1 -duration 45s`: 10 GB, packs of 4 GiB, a log disk of 12 GiB |
| `disk-loss-4`; `disk-loss-8` | `-data-size 8GiB`; `16GiB`; both with `-pack-size 128MiB -log-size 2GiB` |
| `log-loss` | `-data-size 4GiB -pack-size 256MiB -log-size 1536MiB` |
| `scrub`; `scrub-restart` | `-data-size 3GB -pack-size 128MiB -duration 40s`; `-data-size 1GB -pack-size 32MiB`; both with `-log-size 1GiB` |

## Every run

No read failed or differed. No append failed, except in one run without an SSD. Epochs changed only for a server that stopped or returned.
In the runs marked †, the VM's processors waited 170 to 380 s in all for their host's, against under 9 s in the others.

| Work | Target | Runs |
| --- | --- | --- |
| 7,500 appends/s: p99 up to 64 KiB, ms | 20 | **13.7, 13.5, 13.3** |
| The same: most unarchived data, GB; peak memory, MiB | 12.9; 512 | **9.0, 9.0, 9.0; 448, 448, 451** |
| Saturated: archived, MB/s | 380 | **380.4, 381.1, 373.0†** |
| Saturated: archive bytes per payload byte; peak memory, MiB | 1.05; 512 | **1.007, 1.007, 1.006; 450, 451, 452** |
| No SSD, new server: appends/s; p99, ms | 7,500; 150 | 7,494, 7,469, 7,491; 389, 475, 455 |
| No SSD, with spare files: the same | | 7,499, 7,486, 3,532; 218, 265, 43,450 |
| One reader in Go, MB/s | 120 | **182†, 207†, 213** |
| One `cat` process per prefix, MB/s | 120 | **103†, 108†, 106** |
| 16 readers, MB/s | 480 | **582†, 786†, 838** |
| 256 readers, MB/s; share of 16 | 90% | **534†, 708†, 684; 92%, 90%, 82%** |
| `get`, MB/s: Go; command; HTTP | 480 | 482, 469, 481; 483, 463, 487; 490, 485, 485 |
| Seeks per random read, with the scrubber's | 1.5 | 1.06, 1.07, 1.09 |
| Their p99 beside 16 readers, ms | 200 | 78, 106, 107 |
| A server returns lacking 10 GB, until it is a full member, MB/s | 300 | **372†, 387†, 396** |
| The same: append p99, ms | 27 | **55†, 19†, 16** |
| One of 4 disks lost, 2.5, 2.3, 2.4 GB: MB/s while copying; seconds with the start | | 467, 484, 479; 6.8, 6.0, 6.0 |
| One of 8 disks lost, 2.5, 2.4, 2.4 GB: the same | Scales | 916, 895, 832; 4.7, 4.9, 4.7 |
| Log disk lost, 4.6 GB stored: MB fetched; seconds | Only unarchived data | 68, 68, 68; 3.7, 3.7, 3.7 |
| Scrubbing, MB/s per disk, including 10 s before it starts | 7.2, for 30 days | 8.2, 8.1, 8.2 |
| A pass with a restart after a third: bytes read per stored byte | Below 1.33 | 1.14, 1.00, 1.00 |
| `verify`, MB/s per disk | | 162, 139, 126 |
| One damaged byte: bytes written to all disks | About a block | 4,096; 4,096; 4,096 |
| Heap for the 349,000 packs of 1.5 PB, MB (`TestExtentsOfAFullServerNeedUnder64MiB`) | Fits 400 MiB | 55.2, 55.1, 55.1 |

The rebuilds used every disk of the server. The read rates use the disks of all three members, not only the tail's four.

Append p99 as a multiple of its value alone:

| Beside | 7,500/s with archive disks (target 2) | 2,000/s without (target 3) |
| --- | --- | --- |
| Nothing, in ms | **10.9, 12.8, 10.5** | 178, 178, 167 |
| 1 reader | **1.2, 0.8, 1.0** | 0.9, 0.9, 1.0 |
| 16 readers | **0.9, 0.8, 0.9** | 1.6, 1.2, 1.0 |
| 256 readers | **1.1, 1.0, 1.1** | 1.6, 1.7, 1.4 |
| `get` | **1.1, 0.9, 1.0** | 1.0, 1.0, 1.1 |
| Random reads | **1.0, 0.9, 1.1** | 0.9, 1.3, 1.6 |
| `verify` | **1.0, 0.8, 1.0** | 1.1, 1.3, 1.3 |
| Repair, after the server's admission | | 1.5, 2.1, 1.6 |
| Repair, with the admission | **1.2, 1.0, 1.2** | 2.5, 2.1, 4.2 |

[The archiver's priority](packs.md#keeping-the-archiver-ahead-of-appends) has a price. Beside appends on a log of 3.5 packs, one reader got 59 to 64 MB/s, and random reads had a p99 of 189 to 209 ms.
A log of 1.5 GiB with packs of 512 MiB is too small, because the reserves and the limit's horizon of 2 s take most of a pack. In one run on it, the head slowed appends, and p99 rose 51 times
beside 256 readers and 426 times beside repair.

## Peers

Each ran three times with the baseline's drivers, flags and disks, on 8 cores of the busy VM.

| MB/s | Ingest | One prefix | 16 prefixes |
| --- | --- | --- | --- |
| chainstore | **380, 381, 373** | **182, 207, 213** in Go | **582, 786, 838** |
| NATS | 14, 14, 12 | 2.0, 1.3, 1.5 | 43, 40, 42 |
| SeaweedFS | 60, 60, 60 | 14, 13, 13 | 20, 20, 21 |

Each column exceeds twice the better peer, even in the worst run. chainstore also had a tmpfs log disk, and the peers had none.
With only its four hard disks it took the offered 100 MB/s, which is 1.7 times SeaweedFS's rate.

## Misses and margins

### Append latency

The first series' 31 ms did not recur. An execution trace across the planning of a pack showed no contention for the store's locks. The archiver
uses 2 s of processor time per GB, of which planning takes 0.85 s in one burst, so p99 rises where processors are short. The earlier runs may also have used
memory that their VM had never touched. Which of these caused the miss was not isolated.

### Saturation

Writing and reading back allow 398 MB/s. A trace of the device showed about 20 flushes and 25 seeks per pack of 1 GiB, for ext4's journal and block groups and the pack's name.
The scrubber takes 1.4%. That makes the roofline about 383 MB/s with packs of 2 GiB, and 386 with 4 GiB, which need more memory than the VM had.
The rate is the mean of the bytes written and read back in the last 48 s. The earlier figure counted only writes, and so depended on the disks' phases.

| Step, one disk and packs of 512 MiB | Seconds per pack, against 5.4 |
| --- | --- |
| Two chunks outstanding, and 70% of the disk for the archiver | 5.9 |
| The next job starts while the last one installs its pack | 5.9 |

The second step gained nothing, and the trace showed why: [each save of the scrubber's position caused a second of seeks](disk-scheduler.md#one-large-object). The three changes were measured only together on four disks.
The earlier 1.056 bytes per byte counted packs that the case's final restart discarded. The case now lets them finish.

### A hard disk for the log

[Reuse of log space](log-reuse.md#a-hard-disk-for-the-log) has the roofline and the attempts. In the third run's second step, 34,242 appends failed and the slowest took 55 s. Other work had exhausted the VM's
memory: the load average was 300, the log disks were 49% busy, and the benchmark's own timer of 45 s fired after 79 s. A fourth run had a p99 of 352 and 207 ms in its two steps.

At 7,500 appends/s, a fault came 5 s into each step of 16 to 18 s. No append failed. These runs followed that one, at a load average of 130 to 260.

| Fault | Slowest append, s: new server | With spare files |
| --- | --- | --- |
| All servers paused for 2 s | 8.4, 8.6, 9.4 | 9.0, 8.5, 8.1 |
| One server killed, and started after 1 s | 14.2 | 14.2 |

The offered load ended 11 to 13 s after the fault. After the kill the log took only 87 MB/s on average, so a longer load might have exceeded 15 s.

### The `cat` command

A prefix has about 38 MB, so 120 MB/s allows 316 ms. The Go client needs 180 ms. A timeline of the command's output showed about 45 ms for the process's start,
25 ms of it in package initializers, mostly etcd's. Connecting, listing and the first turn of a disk take 60 ms more. A new client then widens its window over three or four
turns of 50 ms, whereas the Go reader's is already open. With a whole prefix in flight at once, the roofline is about 180 MB/s.

| Attempt | Result |
| --- | --- |
| Batches that were built for a small window no longer fill the pipeline; a pattern of 5 ms left the start | 116 MB/s in one run on the idle VM, with 225 prefixes in 8 GiB, against the first series' 93 |
| Only the selected command's parser is built | 8 to 15 ms less per start |

A larger first window was not tried, because it would queue for seconds on a slow link. Nor was a separate binary without etcd.

### Many readers

256 readers now cost 7 to 9% more seeks than 16, [against 35%](disk-scheduler.md#many-readers). They all start together and list their prefixes first, which only the tail can answer. In a trace, the other
eight disks idled for those 3 to 4 s. That is the whole difference: 2.4 to 4.6 s in 20 to 32 s. Giving the tail a smaller part of the data was not tried.

### One object

Three disks that seek once per stripe of 16 MiB give 548 MB/s, and the scrubber takes 7%, which leaves 510. Before the scrubber had started, one run gave 518, 500 and 518 MB/s.
With it, the disks were 93 to 97% busy. Stripes of 32 MiB would gain 4%, and would double a client's memory.

### An admission without archive disks

[The epoch change takes about eight dependent syncs](parallel-repair.md#admitting-a-server-on-hard-disks). An interval of 60 s with one change met the target. The third run's also had the change that ends the repair, and missed it.

## The first series

These runs are from commit `40110fd` and shortly before it.

### Method

`diskbench`: one chain, a tmpfs log and 4 archive disks per server, 450 connections and prefixes (Zipf 0.5), mixed sizes, a cold page cache.
A **bold** figure is from an otherwise idle 32-core VM that ran two to four cases at once, on 5 to 20 cores each. The others are from a shared one whose processors were
saturated, at a load average of 65 to 640. That lowers rates and dominates latencies. Cells list every run. Some predate "Slow the scrubber
on a hard log disk that takes appends", which changes only `no-ssd`.

| Case | Flags |
| --- | --- |
| `ingest` | `-scale 1`: 3 minutes, packs of 4 GiB, a log disk of 12 GiB |
| `saturated` | `-duration 45s -pack-size 1GiB -log-size 8GiB`; in the first bold run 60 s and 10 GiB |
| `no-ssd` | `-duration 60s`, with packs of 1 GiB |
| `readers` | `-scale 1 -duration 40s`: 16 GiB in packs of 4 GiB; the bold run lasted 15 s |
| `get`; `random-reads` | `-data-size 8GiB`; `-duration 10s` |
| `beside`; `beside-no-archive` | `-duration 12s` and 3 or 4 GiB, or on the shared VM 8 s and 2 GiB, with a log disk of three packs; `-duration 10s -data-size 2GiB` |
| `repair` | `-data-size 10GB -log-size 10GiB -duration 50s`, with packs of 1 GiB |
| `disk-loss-4`, `disk-loss-8`, `log-loss` | `-data-size 12GiB -pack-size 256MiB` |
| `scrub` | `-data-size 4GB -pack-size 128MiB -duration 40s` |

### Every run

No read failed or differed. No append failed, except before the change to the scrubber. Epochs changed only for a returning server.

| Work | Target | Runs |
| --- | --- | --- |
| 7,500 appends/s: p99 up to 64 KiB, ms | 20 | **32, 31**, 71, 1,919; every append was taken |
| The same: most unarchived data, GB; peak memory, MiB | 12.9; 512 | **9.2, 9.2**, 9.8, 10.3; **451, 457**, 463, 473 |
| Saturated: archived, MB/s | 380 | **321** including the start, **283, 281**, 191, 189, 179 |
| Saturated: archive bytes per payload byte; peak memory, MiB | 1.05; 512 | **1.005, 1.031, 1.056**, 1.04, 1.15, 1.16; **454, 448, 450**, 450, 446, 450 |
| No SSD: appends/s; p99, s | 7,500; 0.15 | **7,480, 7,462**, 7,119, 6,647, 7,188; **3.9, 7.1**, 9.6, 22, 10 |
| One reader in Go, MB/s | 120 | **178**, 173, 174, 184 |
| One `cat` process per prefix, MB/s | 120 | **93**, 84, 85 |
| 16 readers, MB/s | 480 | **585**, 541, 642, 439 |
| 256 readers, MB/s | 90% of 16 | **478**, 404, 506, 353 |
| `get`, MB/s: Go; command; HTTP | 480 | **485**, 448, 468; **419**, 367, 463; **467**, 405, 451 |
| Seeks per random read, with the scrubber's | 1.5 | **1.15**, 1.31, 1.27, 1.27 |
| Their p99 beside 16 readers, ms | 200 | **98**, 102, 103, 114 |
| A server returns lacking 10 GB, MB/s | 300 | **244**, 206 (every byte fetched, but not yet a full member), 225 |
| The same: append p99, ms | 2x | **14.6**, 380, 178 |
| One of 4 disks lost, 3.7 to 4.0 GB: MB/s; seconds per GB of the busiest local disk | | 494, 458, 478; 1.5, 1.7, 1.5 |
| One of 8 disks lost, 1.9 to 2.3 GB: the same | Scales | 432, 428, 592; 1.2, 1.0, 0.8 |
| Log disk lost, 13 GB archived: MB fetched; seconds | Only unarchived data | 68, 68, 70; 3.9, 3.8, 4.0 |
| Scrubbing, MB/s per disk | 7.2, for 30 days | 8.1, 8.2, 8.2, including 10 s before it starts |
| `verify`, MB/s per disk | | 105, 87, 95 |
| One damaged byte: bytes written to all disks | About a block | 4,096; 73,728; 4,096 |

The rebuilds used every disk of the server. About 2 s of each is start-up, so only the disks' busy times show the scaling, and the rates do not.
`TestScrubberResumesAfterARestart` and `TestExtentsOfAFullServerNeedUnder64MiB` cover the two targets that need no benchmark.
The read rates use the disks of all three members, not only the tail's four.

Append p99 as a multiple of its value alone:

| Beside | 7,500/s with archive disks (target 2) | 2,000/s without (target 3) |
| --- | --- | --- |
| Nothing, in ms | **9.4, 8.5**, 100, 19 | 176, 252, 161 |
| 1 reader | **1.0, 1.2**, 1.2, 1.4 | 1.3, 0.7, 1.1 |
| 16 readers | **1.1, 1.4**, 2.7, 1.9 | 1.0, 0.8, 1.1 |
| 256 readers | **1.1, 3.5**, 45, 2.7 | 1.2, 1.1, 2.3 |
| `get` | **1.2, 6.1**, 6.8, 1.5 | 1.1, 0.7, 1.7 |
| Random reads | **0.9, 1.1**, 3.9, 0.6 | 1.0, 0.6, 1.3 |
| `verify` | **1.1, 3.6**, 1.3, 0.9 | 1.1, 1.1, 1.7 |
| Repair, after the server's admission | **1.4, 3.7**, 10, 0.8 | 1.2, 1.3, 1.2 |
| Repair, with the admission | **422, 3.6**, 3.5, 1.4 | 11, 7.1, 11 |

### Peers

| Median MB/s | Ingest | One prefix | 16 prefixes |
| --- | --- | --- | --- |
| chainstore | **283**, or 189 without free processors | 174 | 563 |
| NATS | 15 | 1.6 | 33 |
| SeaweedFS | 45 | 13 | 22 |

Each column exceeds twice the better peer, even in the worst run. chainstore also had a tmpfs log disk, and the peers had none.
With only its four hard disks it took 90 to 100 MB/s, and its ceiling there is about 128.

### Misses

#### 7,500 appends/s

The median was 4.7 ms and p99 32 ms, with the archive disks 20% busy. Runs of 12 s with packs of 1 GiB had a p99 of 8.4 and 9.3 ms, which is the floor.
The two bold runs shared their VM with the second bold run of `beside`, whose p99 also rose to 30 ms and more in five of its last six steps. So the cause
may be the shared memory and kernel threads, or the building of 4 GiB packs. This miss has no profile, and the case has not run alone.
During the run with 1,919 ms, the shared VM was also short of memory.

#### Saturated ingest

A pack is written and read back, so four disks archive at most 389 MB/s. The scrubber's share of 5% leaves 370, below the target.
With 18 cores the log disk filled and the archive disks were 82% busy, including the start. With 11 cores they were 67% busy, and on the shared VM 44%.
There the log disk did not fill, so processors were probably the limit. Figures above 1.01 archive bytes per payload byte probably count the unfinished packs
that the case's final restart discards: with packs of 128 MiB, which finish sooner, two runs gave 1.006 and 1.005.

#### No SSD

A trace of each sync shows 16 MiB in 121 to 130 ms, which is a ceiling of about 128 MB/s. The window of 32 MiB admits no larger groups.
At 100 MB/s the groups have 5 to 12 MiB and take 65 to 105 ms, and a new segment adds about 90 ms. An append waits for two groups, so the median
is about 250 ms. [The roofline](packs.md#a-hard-disk-for-the-log) is a p99 of 148 ms. [Overwriting log space](log-reuse.md) has lowered it since.

The first three runs of 60 s took only 3,571, 4,691 and 4,205 appends/s, and 1,808 appends failed in the first. Earlier runs had lasted 15 s, and hid that.
The first guesses were the clients' windows and the archiver's reads. But the syncs slowed to 150 to 340 ms from the tenth second, when the scrubber starts.

| Scrubber on the log disk, 35 s, one run each | Appends/s | p99 |
| --- | --- | --- |
| 10 MB/s | 5,873 | 21 s |
| Off on all disks | 7,379 | 0.8 s |
| A twentieth of its rate while it takes appends (chosen) | 7,412 | 0.6 s |

The archiver verifies those segments anyway. The margin remains small: on the saturated machine, the slowest appends of three runs took 19, 34 and 22 s.

#### The `cat` command

A prefix has about 38 MB, which the Go client reads in 215 ms. The command takes 410 ms. Starting the process takes 65 to 75 ms, much of it in the
package initializers of the embedded etcd. The rest is not attributed; each process needs new connections. No disk was over 27% busy.
A larger prefix amortizes the start. With 4 GiB of data and 112 prefixes it [reached 98 to 117 MB/s](disk-scheduler.md#reads-of-packs).

#### 256 readers

In the run with 541 and 404 MB/s, the disks read 19.7 GB in both steps, with 7,700 and 10,400 seeks. One disk of the tail was 92 and 85% busy, and the
mean of all was 42 and 37%. Four packs cannot load twelve disks evenly, and the busiest sets the rate. The figure also omits what 256 readers have in flight
when the interval ends. With 4 GiB and 112 prefixes, both steps [had the same rate](disk-scheduler.md#reads-of-packs). Nothing was tried.

#### `get`

The roofline is 3 x 182 MB/s, less 5% for the scrubber. [A stripe costs two seeks instead of one](disk-scheduler.md#one-large-object); that entry has the attempts.

#### Repair

At 100 MB/s the archiver takes a quarter of the disks' time, and a chunk of 4 MiB gets 71% of the rest, so the roofline is about 420 MB/s.
The disks were 55% busy on average, and at most 69%. A copy needs its source disk and its destination at once, and gets 15 parts in 40 of either while the archiver uses it.
The guess that ten packs on four disks end unevenly explains little: packs of 256 MiB gave 260 MB/s. A larger share for repair was not tried, because it
would slow the archiver, which the next case needs.

With a log disk of three packs, a returning server raised append p99 to 4.0 s on the idle VM, and with ten packs to 14.6 ms. In a timeline, the
log disks of the sources reached 2.6 of 3 GiB and that of the receiver 2.2. The likely cause is the head's backpressure: steady ingest alone peaks at 2.3 packs, repair slows
the sources' archivers, and the receiver holds a second, incomplete window. Without archive disks, [the admission itself](parallel-repair.md#wrong-guesses) stalls appends for about 2 s.
