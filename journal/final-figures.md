# The final figures of v0.6

Each series ran on a new, otherwise idle VM with 32 AMD EPYC cores and 128 GiB, whose tmpfs had been filled and emptied once. Cells list every run in order.
[Performance](../docs/performance.md) states the medians. [Earlier figures](earlier-figures.md) have their own file.

## Targets

Results are medians of 3 runs at 25c85664, the final product code, unless a commit or an earlier entry is named. A bold result misses its target.

### Appends on one chain

| Case | Target | Result | Attempts and limit |
| --- | --- | --- | --- |
| 4 KiB; mixed, tmpfs | 2 times NATS | **1.36; 1.77** | [Parallel batches](parallel-batches.md#roofline-and-what-stands-in-the-way), [event loops](event-loops.md), [the append path](append-path.md#roofline) |
| 4 KiB, disk | 3 times, or 90% of the disk's bound | **2.31, and about 59%** of a third of `fio`'s rate on another VM | The same |
| One client's p50, disk | 0.7 times NATS's | **0.77** | [Persist marks](persist-mark.md) |
| Mixed, TLS, 9,000 connections | 75,000/s, then 150,000 | 92,400: the first is met, **not the second** | [Many connections](many-connections.md), [the cost of TLS](tls-cost.md) |
| Small appends' p99.9 at half of that | 50 ms | **97 ms** | Not traced. [Large batches](large-batches.md) and [the backlog's order](backlog-order.md) are related |
| 8 MiB, TLS | 2 GB/s | **1.79** | [Large blobs](large-blobs.md) |
| CPU per append: 4 KiB; mixed with TLS | 40; 100 µs | **68; 218**, where v0.5 has 64; 192 at lower rates | [Profile](parallel-batches.md#profile) |
| Device bytes per payload byte and copy | 1.3 | **1.31** (1.27 to 1.33), without the filesystem's journal | [Device bytes](device-bytes.md) |
| Peak memory with 9,000 connections | 1.5 GiB | 940 MiB | |

### Streams

| Case | Target | Result | Attempts and limit |
| --- | --- | --- | --- |
| One writer, 8 MiB frames | 5 GB/s | **2.53** | [The missed targets](streams.md#the-missed-targets-and-the-faults-at-half-of-the-capacity), where the prototype has 3.0 to 3.2 |
| 4 KiB frames from Go; Python | 200,000; 50,000/s | 469,000; 173,000 | |
| Large frames from the command line; Python | 2 GB/s | **1.72**; 2.12 | [The missed targets](streams.md#the-missed-targets-and-the-faults-at-half-of-the-capacity) |
| The longest frame in a fault | 1 s | 0.49 s in the worst of 18 runs. No server was cut off or rebuilt | |
| A follower's longest lag in a fault | 1 s | 0.92 s in 12 kills and pauses. **1.4 to 4.4 s** in 4 of 6 runs with a slow server | [The faults](streams.md#faults), and [member reads](member-reads.md). The cause was not examined |
| A follower's lag without faults, p99 | 20 ms | **32 ms** with frames of 1 MiB | [A follower's p99](large-blobs.md#a-followers-p99) |
| A new object's event | 100 ms | 5 ms, [measured earlier](subscriptions.md#measurements) | |
| 1,000 idle followers on 20 chains | 0.5 cores | 0.08, measured earlier too | |
| Resuming after 10 million frames | 100 ms | 40 ms | |
| A writer's memory | Its window | Not measured here | [Streams](streams.md) |

### Reads and repair

| Case | Target | Result | Attempts and limit |
| --- | --- | --- | --- |
| Repair beside appends: segments; packs | 2 GB/s, and at most twice the p99 | 2.28; 2.01 GB/s, with a p99 of 0.65; 1.7 times. The worst runs of packs had **1.84** GB/s and **2.15** times | [Repair](repair-speed.md) |
| Rebuild of 8 emulated disks | 150 MB/s each | **145** (108 to 153), at ce54bec6 | [Where its time goes](repair-speed.md#where-a-rebuilds-time-goes) |
| Random 4 KiB reads | 300,000/s at 35 µs | **169,000 at 56 µs**. Pipelined: 300,000 at **44 µs** | [Small reads](small-reads.md#what-stands-in-the-way) |
| `cat` of large blobs | 80% of a scan | 94% | |
| Reads of twice the ingest's bytes, p99 | 50 ms | 15 ms in ranges of 1 MiB. **2.4 s** as single blobs | [Reads beside ingest](small-reads.md#reads-beside-ingest) |
| The longest request with a stalled or slow tail | 1 s | 0.22 s, and 0.94 s for 8 MiB, [measured earlier](member-reads.md) | |
| 1,000 names from 1,000 cold packs; CPU per name | 0.2 s; 4 µs | 4 ms; 2.5 µs, [measured earlier](listings.md#results) | |
| S3: 16 readers; a boto3 upload | Ahead of MinIO | **0.80; 0.96** times | [The gateway](gateway-speed.md#results-and-what-is-left) |
| 500 downloads at once | None refused | None | |
| fsspec `find` of 800 objects | No longer than s3fs | 7 against 74 ms | |

## Beside v0.5 and NATS, at 25c85664

Each round ran `main-figures.sh` with 2f5e6884, then NATS JetStream 2.15.3, and then the script with 25c85664. Each release used its own `bench`. NATS ran for 6 s on tmpfs and 4 s on the disk, after 1 s of warm-up.
No operation failed or differed. The VM's processors waited 33 s for their host's in the third run of 25c85664, and under 9 s in the others. The servers' CPU time per operation is in parentheses.

| Case | 2f5e6884 | 25c85664 | NATS |
| --- | --- | --- | --- |
| `4k`, per second (µs) | 92,699; 98,462; 93,343 (65, 60, 64) | 171,047; 162,888; 166,021 (65, 70, 68) | 125,843; 122,193; 118,363 (146, 150, 151) |
| `mixed` | 58,104; 63,676; 61,307 (119, 113, 119) | 116,333; 112,452; 111,006 (120, 125, 125) | 66,063; 63,637; 60,522 (292, 303, 310) |
| `4k-disk` | 59,698; 68,233; 62,061 (74, 68, 73) | 89,450; 83,415; 90,277 (60, 62, 58) | 40,066; 38,443; 38,793 (149, 156, 154) |
| `one-client-disk`, p50 in ms | 1.52; 1.38; 1.40 | 1.17; 1.18; 1.08 | 1.52; 1.57; 1.47 |
| `4k-tls`, per second (µs) | | 147,504; 140,806; 136,308 (88, 92, 92) | |
| `mixed-tls`, MB/s (µs) | 593; 595; 607 (195, 186, 192) | 1,071; 1,052; 1,044 (213, 219, 218) | |
| `8m-tls`, MB/s (ms) | 862; 832; 865 (63, 65, 63) | 1,901; 1,766; 1,791 (89, 93, 93) | |
| `reads-tls`, per second (µs) | 121,082; 121,810; 122,154 (110, 110, 109) | 172,437; 168,994; 165,957 (54, 56, 57) | |
| `9000-tls`, per second (µs) | 6,808; 6,766; 6,942 (1,433, 1,492, 1,452) | 92,413; 94,590; 88,124 (176, 177, 182) | |
| Its p99, ms | 8,028; 8,094; 5,480 | 406; 383; 160 | |
| Its peak memory, MiB | 744; 717; 699 | 959; 940; 929 | |

## Open loops and streams, at 25c85664

No operation failed or differed. The processors waited 83, 11 and 12 s for their host's in the rounds of `main-figures.sh`, and under 8 s in those of `streams.sh`.

| `main-figures.sh` | Runs |
| --- | --- |
| `9000-half-load`: small appends' p99; p99.9, ms | 57, 73, 39; 97, 144, 92 |
| `average-load-disk`: bytes written per payload byte and copy; CPU per append, µs | 1.27, 1.31, 1.33; 1,013, 925, 1,013 |
| Its p50; p99, ms | 5.6, 5.2, 5.4; 11.2, 9.4, 9.5 |
| `reads-pipelined-tls`, per second (µs) | 288,045; 305,462; 300,423 (44, 44, 44) |
| `ranges-beside-ingest`: read MB/s; p99 of reads; of appends, ms | 1,110, 1,117, 1,109; 15, 16, 12; 20, 14, 14 |
| `blobs-beside-ingest`: read MB/s; p99 of reads; of appends, ms | 975, 1,053, 1,065; 3,127, 2,357, 1,212; 6,930, 2,441, 457 |
| `fio`, three writers of synced 512 KiB blocks for 2 s, MB/s | 1,865; 1,711; 1,848 |

Single blobs beside ingest are far worse than the best [earlier run](small-reads.md#reads-beside-ingest), which had 196 ms. That one lasted 6 s, before the archiver starts, and had the event loops on.
These lasted 20 s with the defaults, and did not quite reach the offered 80,000 reads a second, so a backlog grew. Which of those differences matters was not isolated.

| `streams.sh` | Runs |
| --- | --- |
| 8 MiB frames from Go; the command line; Python, MB/s | 2,458, 2,552, 2,527; 1,738, 1,614, 1,715; 2,212, 2,121, 2,116 |
| 4 KiB frames from Go; Python; Python with a callback, thousands/s | 476, 469, 442; 173, 169, 181; 99, 99, 96 |
| A scan; `cat`; `cat` into a pipe; Python, MB/s | 2,148, 2,091, 2,139; 1,994, 1,966, 2,050; 1,277, 1,254, 1,277; 1,573, 1,492, 1,562 |
| Python reads 4 KiB frames; with a position, thousands/s | 298, 236, 253; 173, 168, 164 |
| A follower at 524 MB/s: p99; longest, ms | 32, 32, 56; 78, 93, 143 |
| Resuming after 10 million frames, ms | 40; 40; 50 |

| Fault at 1.26 GB/s | Longest frame, ms | Follower's longest lag, ms |
| --- | --- | --- |
| Head killed | 136; 166; 128 | 254; 331; 318 |
| Tail killed | 143; 143; 170 | 260; 403; 356 |
| Head paused | 450; 445; 440 | 900; 501; 919 |
| Tail paused | 436; 432; 452 | 474; 654; 576 |
| Head slow | 454; 456; 441 | 482; **2,374**; **4,411** |
| Tail slow | 492; 442; 435 | **1,371**; 550; **1,432** |

## Repair, files and S3, at 25c85664

These repeat the series at ce54bec6 and 50be7b98 below, with the same flags. No request was refused or differed. The processors waited under 5 s per run for their host's.

| `repairbench` | Segments | Packs |
| --- | --- | --- |
| MB/s | 2,505; 2,226; 2,277 | 2,290; 2,008; 1,842 |
| The appends' p99 during it, ms | 11.5; 10.7; 15.9 | 22.1; 19.5; 15.3 |
| Afterwards | 17.8; 21.9; 16.2 | 13.0; 9.1; 18.4 |

| Files | Runs |
| --- | --- |
| `put`; `get` of 5 GB, s | 3.65, 3.70, 3.69; 3.76, 3.74, 3.77 |
| `put -r`; `get -r` of 100,000 files of 4 KiB, s | 2.92, 2.93, 2.89; 7.17, 6.76, 7.08 |
| `sync --marker`: MB/s of large files; small files/s | 820, 868, 858; 8,108, 10,955, 10,799 |

| S3 | chainstore | MinIO |
| --- | --- | --- |
| Objects of 60 MB, 1 reader, MB/s | 916; 1,077; 932 | 647; 660; 732 |
| 16 readers | 6,855; 7,564; 7,011 | 8,499; 8,736; 9,018 |
| 500 readers | 6,444; 6,719; 6,412 | 10,609; 10,751; 11,256 |
| Objects of 6 KB, 16 readers, per second | 10,380; 10,733; 9,801 | 13,209; 13,809; 13,468 |
| boto3 upload of 500 MB, MB/s | 320; 345; 328 | 341; 352; 338 |
| boto3 download | 241; 255; 253 | 258; 258; 264 |
| `find` of 800 objects with s3fs, ms | 74; 71; 81 | 109; 120; 146 |
| The same with the package's fsspec filesystem | 11; 6; 7 | |

## Repair and rebuild, at ce54bec6

`repairbench -server-cpus 0-7/8-15/16-23`, for packs with `-pack-size 512MiB`.

| | Segments | Packs |
| --- | --- | --- |
| MB/s | 2,444; 2,378; 2,096 | 2,400; 2,350; 2,281 |
| The appends' p99 during it, ms | 10.4; 10.5; 13.7 | 22.9; 48.5; 18.5 |
| Afterwards | 11.2; 21.5; 20.2 | 15.8; 16.0; 15.4 |
| CPU on the target, s per GB | 1.74; 1.71; 1.64 | 1.67; 1.72; 1.61 |
| On its peers together | 1.44; 1.37; 1.40 | 1.75; 1.71; 1.62 |

`diskbench -data-size 16GiB -pack-size 1GiB -log-size 4GiB archive-loss` rebuilt all 8 emulated disks of a server, 17.3 GB. `verify` then found no damage.

| | Runs |
| --- | --- |
| MB/s per disk while copying | 153; 108; 145 |
| Seconds, with the server's start | 15.0; 21.1; 15.7 |
| The busiest source disk, % busy | 85; 89; 81 |
| The receiving disks, % busy | 77 to 85; 36 to 85; 74 to 81 |

In the slow run, one receiving disk was busy for three packs' time and one for a single pack's, so it probably measures an uneven division of only 16 packs.

## Emulated hard disks, at 2a16731e

`diskbench ingest` offered 7,500 mixed appends/s for 45 s, with packs of 1 GiB. `diskbench -scale 0.5 -prefixes 225 -log-size 4608MiB -duration 15s readers` read 8 GiB in packs of 2 GiB.
No append or read failed or differed, and no epoch changed. In the first run of the readers, the VM's processors waited 101 s in all for their host's.

| | Runs |
| --- | --- |
| Appends: p50; p99; longest, ms | 3.9, 3.7, 3.7; 14.7, 12.6, 11.6; 39, 48, 40 |
| A server's peak memory, MiB | 452; 448; 452 |
| One reader in Go; one `cat` process per prefix, MB/s | 212, 213, 218; 128, 120, 119 |
| 16 readers, MB/s | 886; 856; 958 |
| 256 readers, MB/s | 588; 634; 598 |
| A server's peak memory with 16; 256 readers, MiB | 576, 611, 516; 765, 789, 788 |

256 readers reach 62 to 74% of the rate of 16, which misses the earlier target of 90%. They took 3.5 to 5.4 s longer for the same data. [The earlier series](hard-disk-results.md#many-readers)
had twice the data and a difference of 2.4 to 4.6 s, from the listings at the start, so the shares are not comparable. This series was not traced.

## Files and S3, at 50be7b98

`transfers.sh` ran on tmpfs, and `sync.sh put marker` on the disk, both with 2 chains and without TLS.

| | Runs |
| --- | --- |
| `put`; `get` of 5 GB, s | 3.71, 3.77, 3.75; 3.76, 3.81, 3.76 |
| `put -r`; `get -r` of 100,000 files of 4 KiB, s | 2.82, 3.30, 2.99; 7.14, 7.85, 7.20 |
| 8 files of 250 MB: `put -r`; `sync --marker`, MB/s | 1,014, 1,020, 972; 816, 850, 777 |
| 20,000 files of 4 KiB: the same, files/s | 13,410, 21,663, 20,810; 10,308, 10,954, 10,187 |

Small files are slower than in [the earlier figures](earlier-figures.md#files-http-and-tls): 33,400 against 42,900 a second for `put -r`, and 13,900 against 21,400 for `get -r`.
v0.5 [added a request and a sync per file](release-notes.md#costs-in-speed), and a run with a marker is now read twice. The difference was not profiled.

`interfaces.sh` ran with TLS on tmpfs, in turn with MinIO as one process with 4 drives. No request was refused.

| S3 | chainstore | MinIO |
| --- | --- | --- |
| Objects of 60 MB, 1 reader, MB/s | 974; 1,046; 984 | 579; 638; 618 |
| 16 readers | 7,375; 7,348; 6,672 | 7,906; 8,489; 8,262 |
| 500 readers | 6,574; 6,803; 5,896 | 9,285; 10,530; 10,186 |
| Objects of 6 KB, 16 readers, per second | 10,275; 9,722; 9,329 | 12,240; 13,318; 13,003 |
| boto3 upload of 500 MB, MB/s | 300; 335; 311 | 311; 331; 303 |
| boto3 download | 236; 236; 228 | 250; 264; 222 |
| `find` of 800 objects with s3fs, ms | 88; 69; 80 | 131; 115; 141 |
| The same with the package's fsspec filesystem | 10; 9; 8 | |
