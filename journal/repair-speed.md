# Repair at the speed of the hardware

"Quiet" is a 32-core VM that ran nothing else. "Shared" is three cores of a machine with a load average of 40 to 180, where the CPU time of one binary varied by half.
Hard-disk figures come from the emulator, which is a model. [repair.md](repair.md) and [parallel-repair.md](parallel-repair.md) have the earlier designs.

## Problem

Between tmpfs directories, repair copied 600 to 800 MB/s. One task fetched a gap from one peer on one connection, and wrote one segment at a time. Packs had one job per disk, and no pacing.
With one core per server, the appends' median rose from 3.8 to 56 ms. The pacer watched the repairing member's own commit latency, which omits the head's queue and does not exist during probation.

## Roofline

From profiles with TLS on tmpfs, scaled to the 1.3 and 0.8 s per GB of a quiet run.

| Receiver | s/GB | Sender | s/GB |
| --- | --- | --- | --- |
| Socket | 0.15 | Read from tmpfs | 0.14 |
| AES-GCM | 0.21 | AES-GCM | 0.23 |
| The copy out of `crypto/tls`, and of batches that span two chunks | 0.16 | The copy into `crypto/tls` | 0.09 |
| CRC-64 and decoding | 0.14 | Socket | 0.20 |
| Write to tmpfs, three quarters of it page allocation | 0.45 | The rest | 0.14 |
| Indexing and the rest | 0.19 | | |

A connection's reader does the first three rows, so it ends near 2 GB/s. A job does the next two, and ends near 1.7 GB/s. The target of 2 GB/s therefore needs
several of each, and about 4.5 cores in all. Nine tenths of that are the kernel, TLS and the checksum. A hard disk of 200 MB/s loses about 7% to the scrubber at either end, which leaves about 175.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| Where a second transfer of a gap starts | Search for a header; a peer's records; a peer's segments | The segments. A payload can imitate a header, and a list of records costs a read. A peer of 2f5e6884 lists none, so its gap stays one job |
| What is parallel | The stages of one transfer; whole stripes | Stripes. tmpfs and ext4 serialize the writes that extend one file, and a hard disk needs a file of its own |
| Jobs per disk | One; by the queue's measurement | One on a hard disk and four on a fast one, at both ends, within 320 MiB |
| Connections | One per job; a rotation of four per peer | The rotation. It also helps a single job, and an epoch change's copies keep a connection of their own |
| The latency signal | The local commits; heartbeats; the head's status | The status, every 100 ms. It has every queue, works outside the epoch, and 2f5e6884 answers it. Heartbeats are 330 ms apart |
| The step | 15% up or down; the ratio of the limit to the latency | The ratio, within 0.7 and 2. The former needs 1.5 s to reach 2 GB/s, and the latter 0.5 s |
| The baseline | A pause every 3 s; only when it would slow repair | The latter, at most every 2 s and at least every 10 s. It can only double, and one that spans an epoch change is discarded |

The limit is 1.5 times the baseline's mean. The pacer now delays requests instead of finished writes, so that eight jobs do not start with a burst.

## Results

`repairbench`, quiet, 8 cores per server, 8 GB of segments beside 100 MB/s, alternating. The two commits also differ in the append path.

| | Before | After |
| --- | --- | --- |
| Repair, MB/s | 769, 808, 834 | 2,429, 2,663, 2,677 |
| Append p99 during it, ms | 22.6, 16.5, 19.7 | 10.4, 13.2, 10.2 |
| Append p99 afterwards, ms | 9.2, 8.1, 8.2 | 22.7, 10.5, 20.8 |
| Append p50 during it; afterwards, ms | 3.4, 3.6, 3.2; 2.4, 2.4, 2.2 | 3.7, 3.8, 3.7; 3.6, 3.4, 3.4 |
| CPU of the receiver, s/GB | 1.48, 1.32, 1.25 | **1.65, 1.69, 1.58** |
| CPU of the senders, s/GB | 1.13, 0.99, 0.74 | **1.35, 1.36, 1.33** |

Two of the later baselines are higher than the p99 during the repair, for a reason that was not traced. Against the earlier baselines, the p99 is 1.1 to 1.6 times normal.
**The CPU per byte of segments rose.** The profile's shares are the same, so the likely cause is that more cores contend for memory and for the page allocator.

## Each change alone

| Change | Measurement, shared | Before | After |
| --- | --- | --- | --- |
| A pack's blocks are read without the private buffers of the queue and of the detached file | The sender's CPU time in `memmove` | 28% | 10% |
| Stripes | Rebuild of 3 hard data disks without archive disks, MB/s | 81 | 163 |
| 16 MiB per sync on a hard disk without appends, instead of 4 | The same | 163 | 267 |
| All, for packs of 512 MiB | Rebuild of 3 archive disks, MB/s per disk | | 163, 154 |
| The same | Rebuild of 4 archive disks, one run each | 141 | 151 |
| Waiting for the peers' packs | The slowest append with a log disk of three packs | 6.5 s | [0.1 s](bugs/K25.md) |

Packs had one job per hard disk before, so most of the distance to the earlier 112 to 120 MB/s comes from a longer run. Eight disks need more than three cores, and were not measured.
Neither were four connections and four jobs by themselves, because the shared machine's noise hid them.

Between the starts of two packs, each disk ran at 177 to 185 MB/s until the scrubbers began. Segments on hard disks reach only 89 MB/s per disk. A sync of a growing file costs 42 ms, and the peers read a log disk in turns of 1 MiB.
Syncing once per stripe would need unpublished bytes in an open segment, which recovery and reclamation do not expect. It was not built.

Single runs on the quiet 32-core machine, in MB/s:

| Case | Result |
| --- | --- |
| Segments; with one connection per peer; with small chunks | 2,060; 1,533; 2,417 |
| Segments with one job | 222. It was the VM's first run, so first uses of memory pages may explain much of it |
| Packs of 512 MiB | **1,712**, with a p99 of 18 ms against 10 |
| One core per server | 277. The median rose from 3.7 to 4.7 ms, and the p99 from 27 to 53 |
| Rebuild of 8 emulated hard disks | 1,021, which is **128** per disk |

## Where a rebuild's time goes

`diskbench archive-loss` with 2 disks per server, shared. A pack of 1 GiB needs 5.4 s on the platter, and took 7.0 to 7.7 s. The receiving disk was 78% busy, and spent a sixth of that on flushes, seeks and
its scrubber. It idles whenever its source stalls for more than the 60 ms that three chunks cover, and between two packs. So larger packs are faster: those of 2 GiB gave 156 MB/s per disk, and the default is 4.

| Packs of 1 GiB | MB/s per disk | Seeks of a source |
| --- | --- | --- |
| A sync every 256 MiB | 144, 143, 147 | 200 |
| A sync every GiB (chosen), alternating with that | 153, 149, 150 | 190 |
| Also 6 chunks in flight, one run | 140 | 320 |
| Also a source that reads them one at a time, in ascending order, one run | 159 | 120 |
| The same with 4 chunks; with 6 and two reads at a time, one run each | 155; 137 | 120; 310 |

More chunks alone are slower, because they reach the source's disk out of order. "Prototype: read the chunks of a pack in ascending order" is the fourth row. It is not in the product:
memory limits the jobs of a server with 80 disks, and 6 chunks would leave 10 of 16.

Eight disks, and packs on tmpfs, got no valid measurement: the 32-core machine's processors waited 5 to 10 s per second for their host. With 6 unordered chunks, 8 disks gave 124 MB/s each there.
Packs on tmpfs gave 826 and 1,057 MB/s with a p99 of 4 to 7 times normal. A timeline showed that the pacer set that rate in almost every interval, and that each spike of latency lowered it. Smaller chunks did not help.
A profile found no cost that is peculiar to packs: their checksums take 3 to 6% at either end. The admission also makes the baseline too low for up to 2 s, since that was measured with two members.

## What failed, and wrong guesses

- **A timeout may drop the connection.** On the shared connection, a background fetch then failed the fill that a receipt waited for. That led to the separate connections.
- **Chunks that are written in order reach the file in order.** Each write had a task of its own. With four connections two chunks often arrive together, and they swapped, which left a hole for a resumed transfer.
- **A slower scrubber during a repair** gave 463 MB/s against 489, which is noise. On a full disk it must keep nearly its whole rate anyway. It is not in the product.
- **Chunks of 512 KiB or 8 MiB** did not differ from 2 MiB by more than the shared machine's noise, but 8 MiB cost 160 MiB more memory.
- **The mean bounds the p99.** It does with spare cores. With one core per server, 3,000 appends/s and the clients on the same three cores, the median rose 1.2 to 2.2 times, but the p99 up to 9 times,
  where f4b15d34 had 2.3 and 2.6. A timeline shows the largest peak at the admission, also at the lowest rate.
- **Dividing the rate by 4 at an epoch change** should have spared a newly admitted server's core. In four alternating runs the p99 was 21 to 60 ms with it, and 23 to 111 without. That is noise, so it is not in the product.
