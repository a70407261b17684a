# The baseline

The baseline is commit `9971dc6ee23429394da5aea1c0fbb85c36aa361d`, the version before any speed work. It was measured
with `benchmarks/suite.sh` against `51ffbfe`, alternately, in 3 rounds on one otherwise idle VM (docs/performance.md has the
hardware). The cells list rounds 1, 2 and 3. The VM became slower after round 1, and during the baseline's and the peers'
second round the host took CPU time away from it, so compare within a round and distrust round 2.

"Reference" is a bare chain that receives, checksums, forwards, writes, syncs and acknowledges, with no index or epochs.

| Case | `9971dc6` | `51ffbfe` | Others |
| --- | --- | --- | --- |
| 4 KiB, thousands/s | 56.2, 52.8, 56.7 | 75.0, 56.6, 64.7 | NATS 33.1, 13.6, 30.8; SeaweedFS 20.2, 17.1, 17.2; reference 84.9, 63.7, 68.6 |
| Its p99, ms | 17.9, 17.5, 16.9 | 12.5, 15.5, 14.8 | NATS 44, 107, 55; SeaweedFS 46, 55, 56 |
| Its CPU, µs | 85, 84, 86 | 65, 79, 71 | NATS 176, 282, 194; reference 73, 89, 80 |
| 4 KiB pipelined, thousands/s | 65.5, 57.8, 58.9 | 80.1, 65.2, 55.9 | |
| Mixed, thousands/s | 38.4, 32.2, 32.3 | 41.0, 31.4, 30.9 | NATS 14.2, 10.3, 12.6; reference 41.3, 32.5, 34.7 |
| Its CPU, µs | 118, 131, 122 | 91, 123, 114 | NATS 328, 411, 405; reference 105, 127, 115 |
| Mixed, MB/s | 505, 435, 424 | 539, 422, 415 | A third of `fio`: 645, 509, 486 |
| 1 MiB, MB/s | 676, 580, 527 | 778, 568, 577 | The same |
| Mixed on tmpfs, thousands/s | 55.1, 41.2, 54.7 | 69.4, 51.8, 60.2 | NATS 59.3, 29.2, 52.4 |
| One client, p50, ms | 1.61, 1.79, 1.67 | 1.09, 1.63, 1.23 | SeaweedFS 1.37, 1.44, 1.48; etcd 1.63, 2.04, 1.76; NATS 1.70, 3.00, 2.15; reference 1.03, 1.24, 1.06 |
| Open loop, small p99, ms | 35, 75, 39 | 26, 42, 33 | |
| Open loop, small p99.9, ms | 63, 105, 58 | 38, 79, 51 | |
| 20 chains, 4 KiB, thousands/s | 123, 93, 116 | 232, 224, 200 | Reference 237, 277, 249 |
| 20 chains, mixed, thousands/s | 95, 70, 73 | 121, 115, 103 | Reference 151, 136, 132 |
| 8 MiB over 4 chains, MB/s | 1,969, 1,574, 1,678 | 1,893, 1,748, 1,614 | |
| Cached reads, thousands/s | 97, 92, 78 | 154, 131, 137 | |
| Cold reads, thousands/s | 27, 25, 23 | 75, 60, 68 | `fio` 168, 133, 158 |
| Cold 1 MiB reads, MB/s | 2,205, 2,051, 1,825 | 2,366, 1,655, 1,976 | `fio` 2,395, 2,326, 1,736 |
| Cold interleaved ranges, MB/s | 196, 147, 152 | 341, 316, 320 | `fio` 689, 543, 648 |
| 450 connections, MiB | 255, 258, 278 | 217, 224, 225 | |
| 19,000 connections, MiB | 548, 531, 550 | 782, 776, 772 | |
| 19,000 connections, thousands/s | 1.4, 1.2, 6.5 | 47.0, 36.5, 32.8 | |
| Their timeouts after 6 s | 11,674, 18,991, 0 | 0, 0, 0 | |
| Overload, MiB | 279, 286, 286 | 277, 278, 279 | |

Mixed and 1 MiB appends on disk, and 8 MiB appends, did not improve.

The early tmpfs figures rose from run to run, for the peers too. The guess was that the host backs a guest's page on its
first use. Writing and deleting 75 GB in `/dev/shm` beforehand removed the trend: five mixed runs in a row, with small
variations of the settings, gave 69, 70, 68, 59 and 66 thousand appends/s, against 30 to 51 on VMs without that step.

## After huge pages, pieces and prefetching

The same method, with `c676ba5` against `9971dc6`, on faster VMs. The interleaved case now uses a 3 GB data set.

| Case | `9971dc6` | `c676ba5` | Others |
| --- | --- | --- | --- |
| 4 KiB, thousands/s | 69.8, 70.4, 68.2 | 84.8, 79.2, 86.2 | NATS 34.1, 36.2, 36.0; SeaweedFS 17.2, 19.3, 19.6; reference 82.3, 85.7, 83.5 |
| Its p99, ms | 14.9, 12.4, 14.1 | 10.8, 11.7, 10.7 | NATS 42, 40, 34 |
| Its CPU, µs | 71, 70, 72 | 62, 67, 61 | NATS 164, 160, 162; reference 74, 70, 71 |
| 4 KiB pipelined, thousands/s | 74.0, 72.6, 74.2 | 94.8, 83.1, 91.7 | |
| Mixed, thousands/s | 46.3, 42.9, 45.9 | 55.5, 48.6, 50.6 | NATS 15.2, 15.3, 15.9; reference 39.4, 42.3, 40.1 |
| Its CPU, µs | 102, 100, 97 | 94, 101, 92 | NATS 326, 328, 296; reference 104, 98, 101 |
| Mixed, MB/s | 625, 566, 625 | 740, 628, 671 | A third of `fio`: 552, 706, 586 |
| 1 MiB, MB/s | 932, 937, 888 | 1,013, 807, 976 | The same |
| Mixed on tmpfs, thousands/s | 61.9, 63.0, 62.4 | 70.1, 60.9, 72.3 | NATS 61.0, 59.2, 62.6 |
| One client, p50, ms | 1.31, 1.31, 1.37 | 1.01, 1.13, 1.07 | SeaweedFS 1.21, 1.32, 1.22; etcd 1.48, 1.57, 1.45 |
| Open loop, small p99, ms | 114, 28, 26 | 12, 16, 11 | |
| Open loop, small p99.9, ms | 147, 42, 39 | 22, 29, 24 | |
| 450 connections, MiB | 246, 242, 258 | 200, 196, 198 | |
| 20 chains, 4 KiB, thousands/s | 123, 125, 134 | 234, 254, 254 | |
| 20 chains, mixed, thousands/s | 90, 96, 92 | 137, 135, 142 | |
| 8 MiB over 4 chains, MB/s | 1,998, 2,079, 2,064 | 2,150, 2,319, 2,266 | |
| Cached reads, thousands/s | 106, 120, 100 | 153, 163, 172 | |
| Cold reads, thousands/s | 29, 28, 25 | 71, 79, 81 | `fio` 134, 131, 135 |
| Cold 1 MiB reads, MB/s | 2,502, 2,473, 2,592 | 2,238, 2,933, 2,585 | `fio` 2,043, 2,134, 2,412 |
| Cold interleaved ranges, MB/s | 304, 216, 160 | 630, 514, 679 | `fio` 547, 537, 552 |
| 19,000 connections, MiB | 552, 550, 523 | 803, 839, 797 | |
| 19,000 connections, thousands/s | 2.2, 2.3, 1.8 | 40.0, 38.4, 54.5 | |
| Their failed appends, thousands | 18.9, 18.5, 19.0 | 0, 0, 0 | |
| Overload, MiB | 279, 304, 287 | 264, 279, 250 | |

Within round 2 the mixed bandwidth was 89% of a third of `fio`. An hour earlier, on another VM, `5b63577` (which differs only in the catalog's
rebuild) gave 91.5, 74.9 and 83.6 thousand 4 KiB appends/s against NATS's 32.8, 33.3 and 34.5, 58.1 to 69.6 thousand on tmpfs, and a
one-client p50 of 1.19 to 1.24 ms against SeaweedFS's 1.18 to 1.35. Its small p99 was 16 ms in all three runs. Its cold interleaved ranges
gave 403, 581 and 562 MB/s against 628, 546 and 584 for `fio`, and its cold 4 KiB reads half of `fio`.

## After the fixes to keyed appends

The same method, with `32c85a8` against `9971dc6`, on one VM that became slower from round to round.

| Case | `9971dc6` | `32c85a8` | Others |
| --- | --- | --- | --- |
| 4 KiB, thousands/s | 71.5, 72.7, 62.7 | 94.2, 86.5, 75.1 | NATS 35.3, 34.5, 35.4; SeaweedFS 20.4, 17.3, 21.8; etcd 18.4, 18.1, 17.6 |
| Its p99, ms | 12.5, 11.7, 14.2 | 9.5, 10.7, 12.1 | NATS 41, 43, 42 |
| Its CPU, µs | 73, 71, 79 | 60, 65, 67 | NATS 166, 169, 161 |
| 4 KiB pipelined, thousands/s | 75.2, 70.3, 66.7 | 100.4, 95.2, 87.6 | |
| Mixed, thousands/s | 45.7, 42.2, 42.0 | 58.3, 55.6, 53.0 | NATS 15.2, 14.5, 15.1 |
| Its CPU, µs | 101, 103, 107 | 94, 94, 97 | NATS 319, 335, 316 |
| Mixed, MB/s | 613, 565, 558 | 766, 751, 710 | A third of `fio`: 612, 641, 602 |
| 1 MiB, MB/s | 910, 783, 741 | 1,018, 1,089, 904 | The same |
| Device bytes per byte and replica, mixed | 1.01, 1.01, 1.01 | 1.02, 1.02, 1.02 | |
| Mixed on tmpfs, thousands/s | 63.7, 64.6, 59.1 | 72.9, 72.5, 69.7 | NATS 61.0, 61.4, 63.8 |
| One client, p50, ms | 1.33, 1.25, 1.29 | 1.00, 1.13, 1.19 | SeaweedFS 1.21, 1.14, 1.20; etcd 1.32, 1.36, 1.39; NATS 1.52, 1.63, 1.65 |
| Open loop, small p99, ms | 22, 24, 28 | 12, 15, 14 | |
| Open loop, small p99.9, ms | 37, 41, 40 | 17, 28, 21 | |
| 450 connections, MiB | 250, 227, 237 | 203, 196, 193 | |
| 20 chains, 4 KiB, thousands/s | 143, 139, 123 | 261, 246, 222 | |
| 20 chains, mixed, thousands/s | 101, 95, 81 | 148, 136, 123 | |
| 8 MiB over 4 chains, MB/s | 2,038, 2,008, 1,752 | 2,268, 2,136, 2,057 | |
| Cached reads, thousands/s | 118, 107, 101 | 173, 163, 160 | |
| Cold reads, thousands/s | 30, 27, 27 | 79, 71, 74 | `fio` 135, 154, 111 |
| Cold 1 MiB reads, MB/s | 2,554, 2,308, 2,152 | 2,589, 2,057, 2,111 | `fio` 2,010, 1,826, 2,417 |
| Cold interleaved ranges, MB/s | 307, 279, 169 | 576, 573, 554 | `fio` 555, 630, 454 |
| 19,000 connections, MiB | 531, 545, 557 | 819, 783, 813 | |
| 19,000 connections, thousands/s | 10.0, 7.7, 6.4 | 44.6, 38.6, 36.3 | |
| Overload, MiB | 270, 286, 294 | 255, 264, 247 | |

Cold 1 MiB reads did not improve. Nor did 40 s of mixed appends, which [the disk limits](missed-targets.md#the-disks-sustained-rate): single runs on another VM gave 355 MB/s for
`9971dc6` and 350 for `c2857cc`.

## Further figures of 32c85a8

`fio` with 3 synced, direct writers of 4 MiB gave 1,840 MB/s (1,810). The 1 MiB case writes 3,050 MB/s, so `fio` understates the device:
against that rate the mixed case reaches 74%. The 20 chains and their clients use all 32 cores.

The peers were NATS JetStream 2.15.3 (3 replicas, `sync_interval: always`, 6 streams), SeaweedFS 4.18 (the client writes and
syncs 3 volume servers) and etcd 3.4.16 (3 members). The last two ran only at 4 KiB, and reached 20,400 and 18,100/s. NATS and etcd acknowledge after 2 of
3 syncs. Their load driver is not in this repository. It has no skew, and its NATS clients share a few connections.

### Sustained appends

This virtual disk takes about 13 GB at full speed, and then about 490 MB/s for half a minute, with `fio` as with chainstore. The cases
above end before that.

| 40 s, disk | chainstore | `fio` | Target | Result |
| --- | --- | --- | --- | --- |
| Mixed, 512 connections | 259 MB/s (210), p99 85 ms (94) | 1,004 MB/s (781) | 90% of a third of `fio` | Missed: 77% |

The VM's host was short of CPU during these three runs. One run on another VM gave 350 MB/s against 1,165 for `fio`, or 90%. The peers were not run for that long.

Blobs are not aligned to pages, so a cold 4 KiB read takes two, and the tail's 8 processors limit it. A cold run lasts 1 s.
A saturated server with 512 connections peaked at 248 MiB. The memory targets are 512 MiB, and 1 GiB under overload or with 20,000 connections.
`gnuplot benchmarks/latency.gnuplot` draws the latency plot, whose bars span 3 runs. Its targets are a p99 of 20 ms and a p99.9 of 50 ms.
The load generator takes 1.7 µs per `mixed` append (`go test ./internal/ops/bench -bench Generator`).

### Files, HTTP and TLS

These ran on tmpfs, the first two tables on 2 chains.

| Command | Rate | Peak RSS |
| --- | --- | --- |
| `bench --profile 8m --connections 16` | 1,710 MB/s (1,600) | |
| `put` of 5 GB | 1,610 MB/s (1,590) | 146 MiB |
| `get` of 5 GB | 1,680 MB/s (1,660) | 158 MiB |
| `put -r` of 100,000 files of 4 KiB | 42,900 files/s (40,800) | 129 MiB |
| `get -r` of them | 21,400 files/s (21,100) | 72 MiB |

| Operation | Callers | HTTP's share of the Go client's throughput |
| --- | --- | --- |
| Read 512 MiB of an object | 1 / 8 | 77% (70) / 77% (75); the target of 80% is missed |
| Read 8 MiB of an object | 1 | 71% (70) |
| Read 4 KiB of an object | 1 / 64 | 71% (70) / 95% (93) |
| Read 4 KiB of a file | 1 / 64 | 54% (49) / 77% (68) |
| Append 4 KiB | 1 / 64 | 69% (68) / 80% (79) |
| Append 8 MiB | 1 | 73% (68) |
| Put 128 MiB | 1 | 74% (73) |

One large HTTP read runs at 2.2 GB/s, which is about what one loopback connection carries.

| One chain | TCP | TLS | CPU per append, 3 servers, TCP / TLS |
| --- | --- | --- | --- |
| 4 KiB, 256 connections | 70,500/s (66,500) | 62,800/s (62,500) | 69 / 86 µs |
| 8 MiB, 8 connections | 1,088 MB/s (1,060) | 763 MB/s (733) | 44 / 61 ms |

## 6aaa4cb9 beside 2f5e6884

`main-figures.sh` alternated three times on a 32-core VM. docs/performance.md has the medians of 6aaa4cb9. This host was 5 to 13% slower for 2f5e6884 and NATS than that of the figures at 1fd9f2c2, which were
171,000 appends/s on tmpfs, 92,000 on disk, 91,900 with 9,000 connections, 1,035 MB/s mixed, 1,650 MB/s of 8 MiB, and 164,000 reads/s at 92 µs. So only the reads, the large blobs and the stream (2.0 GB/s then) have gained.

| Case | 2f5e6884 | 6aaa4cb9 | NATS |
| --- | --- | --- | --- |
| 4 KiB, tmpfs, thousand appends/s | 89, 84, 85 | 159, 156, 134 | 122, 116, 116 |
| 4 KiB, disk | | 87, 80, 84 | 39, 34, 37 |
| One client, disk, p50 in ms | | 1.30, 1.19, 1.23 | 1.61, 1.88, 1.67 |
| Mixed, TLS, archive disks, MB/s | 503, 563, 563 | 876, 1,005, 1,042 | |
| 8 MiB, TLS | 846, 798, 816 | 1,674, 1,717, 1,736 | |
| Reads, thousand/s | 121, 109, 89 | 175, 147, 174 | |
| Their CPU, µs | 108, 117, 122 | 53, 60, 53 | |
| A stream on 4 chains, MB/s | | 2,355, 2,188, 2,390 | |
