# Figures before the final code of v0.6

This was the performance page at ce54bec6. It mixes runs of several releases, each with its commit. [The final runs](final-figures.md) replace them.

Unless stated, servers and clients shared one VM: 32 AMD EPYC cores, 125 GiB of RAM, huge pages set to `madvise`, loopback TCP, and **one virtual disk with ext4 under
all replicas**. Figures are medians of 3 runs of 1 to 6 s at commit `32c85a8`, with the worst run in parentheses. Compared systems
alternated. Figures marked † are [from `3a8fcbc`](flow-control-results.md), on another VM than their peer's. Such VMs differ by about 20%.
Those marked ‡ are from `f3c93b1`; the host slowed some of their runs.

```sh
go build ./cmd/chainstore
benchmarks/suite.sh ./chainstore appends scale memory reads device tls latency sustained   # needs jq and fio
benchmarks/transfers.sh ./chainstore /dev/shm
TMPDIR=/dev/shm go test -tags long ./test/http -run '^$' -bench Gateway -benchtime 400ms
```

In a new VM, first fill and empty `/dev/shm`, because each page's first use is slow. The journal has
[every run](baseline.md) and [the cause of each miss](missed-targets.md).

## Main figures

These are medians and ranges of 3 runs of `benchmarks/main-figures.sh` with v0.6, on one chain and an otherwise idle VM of that kind. They are closed loops of [`bench`](../docs/bench.md),
with 512 connections and skewed prefixes unless stated. Mixed sizes have a mean of 13 KB. NATS ran in the same VM, in turn. CPU is that of the three servers per operation.
**The figures under Appends, Latency, Files and Sync, and those of cold reads, are from earlier releases.** [Separate machines](../docs/scale.md) have their own page.

| Case | Measured | CPU | Against NATS |
| --- | --- | --- | --- |
| 4 KiB, disk | 83,900 appends/s (80,000 to 86,500) | 63 µs | 2.3 times |
| 4 KiB, tmpfs | 156,000 (134,000 to 159,000) | 72 µs | 1.3 times |
| One client, 4 KiB, disk | p50 1.23 ms (1.19 to 1.30) | | 0.74 times as long |
| Mixed, TLS, archive disks, tmpfs | 1,005 MB/s (876 to 1,042) | 218 µs | |
| Mixed, TLS, 9,000 connections, tmpfs, for 20 s | 81,300 appends/s (79,500 to 84,300), 1,090 MB/s; a server peaks at 946 MiB | 191 µs | |
| 8 MiB, TLS, archive disks, tmpfs | 1,720 MB/s (1,670 to 1,740) | 94 ms | |
| Random reads of 4 KiB, TLS, tmpfs, 256 connections | 174,000/s (147,000 to 175,000) | 53 µs | |

## Appends

| Case | chainstore | Peer | Target |
| --- | --- | --- | --- |
| One chain, mixed, disk, for 40 s | 259 MB/s (210) | `fio` 1,004 MB/s, for 3 copies | 90%: **missed**, 77% |
| 1 MiB, 64 connections† | 897 MB/s (840) | `fio` 1,840 MB/s, for 3 copies | 90%: met |
| CPU per append at 7,100/s on 20 chains‡ | 788 µs (1,186); 580 for 40 s | | 500: **missed** |
| 20 chains, 9,000 connections, tmpfs, 4 KiB‡ | 236,000/s (217,000); TLS 182,000 | | 350,000: **missed** |
| The same, mixed‡ | 1.72 GB/s (1.42); TLS 1.17 | | 2.5: **missed** |
| One client, 8 MiB, 4 chains, tmpfs | 2.14 GB/s (2.06) | | 1.5 GB/s: met |

This disk slows to about 490 MB/s after 13 GB, which only 40 s cases reach. `fio` understates its short-run rate.

chainstore syncs 3 copies. NATS JetStream 2.15.3 (`sync_interval: always`, 6 streams) syncs 2 of 3.
The peers' load driver is not in this repository. It has no skew, and its NATS clients share connections.

### Hard disks

Each server had a tmpfs log and 4 [**emulated** archive disks](../benchmarks/README.md#emulated-hard-disks). Except in the first row,
runs lasted at most 72 s, some with smaller packs. [The journal](hard-disk-results.md) has every run, at commit `7f9dd9e` or just before.

| Case | Target | Median (worst) | v0.2 |
| --- | --- | --- | --- |
| 7,500 appends/s, 3 minutes, p99 | 20 ms | 13.5 (13.7) | Overloaded |
| Saturated, MB/s | 380 | 380 (**373**) | 49 |
| No SSD, p99 | 150 ms | **265** (**43,000** on a VM out of memory); until the first pack is archived **455 (475)** | Overloaded |
| One prefix, MB/s | 120 | Go 207 (182); `cat` **106 (103)** | 4.5 |
| 16 readers, MB/s | 480 | 786 (582) | 3.0 |
| 256 readers, MB/s | 90% of 16 | 90% (**82**) | 1.3 |
| `get`, MB/s | 480 | 481 (**469**) | 147 |
| Random reads: seeks; p99 beside scans | 1.5; 200 ms | 1.07 (1.09); 106 (107) | 1.54; 1,900 |
| Append p99 beside reads or `verify` | 2x | 1.0x (1.2x) | Overloaded |
| The same without archive disks | 3x | 1.2x (1.7x) | Up to 196x |
| The same as a server returns; without archive disks | 2x; 3x | 1.4x (**4.1x**); 2.5x (**4.2x**) | |
| Repair beside appends, MB/s | 300 | 387 (372) | 22 |
| Rebuild of one of 4 disks; of 8, MB/s | | 479 (467); 895 (832) | 81; 65 |
| Scrub pass, days | 30 | 27 | 680 |
| Memory, MiB | 512 | 451 (470) | 158 |

Bold figures miss. NATS and SeaweedFS ingested 14 and 60 MB/s, and read one prefix at 1.5 and 13.

## Latency

![Latency against load](latency.png)

With many writers, the head waits up to 5 ms for a fuller batch. A large blob delays the small ones behind it. At 7,500 mixed
appends/s, 10% reads and one 8 MiB blob per second, small appends had a p99 of 14 ms and a p99.9 of 21 ms.

## Reads and memory

| Case, one chain | chainstore | Direct random `fio` |
| --- | --- | --- |
| 4 KiB, cold‡ | 84,300/s (17,400); **misses** 80% of `fio` | 137,000/s |
| 1 MiB, cold | 2,111 MB/s (2,057) | 2,010 MB/s |
| 1 MiB ranges of interleaved 4 KiB blobs, cold | 573 MB/s (554) | 555 MB/s |

Among 2 million objects, a listing costs the servers 2.5 µs per name, and reads no archive disk. `ls --since` scans only the segments and packs that have an object of that time, in about 0.2 s each.

Cold runs empty the VM's page cache, but not its host's. A server's peak memory was 196 MiB with 450 connections, 448 MiB under
overload, and 813 MiB with 19,000 connections.

A TLS connection takes about 50 KiB. With TLS and mixed sizes, on 4 cores of a Xeon VM, one chain took 39,500 appends/s from 512 connections, 31,300 from 9,000 and
26,300 from 19,000. Its head peaked at 355 MiB, 1.1 GiB and 1.6 GiB.

## Streams

These are medians and ranges of 3 runs of `benchmarks/streams.sh`: one writer, 4 chains, TLS and tmpfs, for at most 12 GB.

| Case | Measured |
| --- | --- |
| Frames of 8 MiB, from Go; the command line; Python | 2.4 GB/s (2.2 to 2.4); 1.5 (1.5); 1.9 (1.9 to 2.0) |
| Frames of 4 KiB, from Go; Python | 407,000/s (385,000 to 445,000); 161,000 (157,000 to 171,000) |
| `cat` of large frames; into a pipe | 1.8 GB/s (1.8 to 1.9); 1.2 (1.2) |
| A follower's lag at 524 MB/s, p99 | 45 ms (37 to 68) |

## Repair

A server that had missed 8 GB copied 2.4 to 2.7 GB/s, with TLS on tmpfs and 8 cores per server. The chain took 100 MB/s meanwhile, at a p99 of 10 to 13 ms.
Repair used 1.6 s of CPU per GB on that server, and 1.3 on its peers together. Packs reached 1.7 GB/s in one run. [`repairbench`](../benchmarks/README.md#repair-beside-appends) measures this.

## Files, HTTP and TLS

These ran on tmpfs.

- `put` and `get` of 2 GB reached 1,270 and 1,250 MB/s.† SHA-256 on one core limits one file.
- `put -r` and `get -r` of 4 KiB files reached 42,900 and 21,400 files/s.
- HTTP reached 54 to 95% of the Go client's throughput. Large reads reached 77%, which **misses** the target of 80%.
- TLS lowered 4 KiB appends from 70,500 to 62,800/s, and 8 MiB appends from 1,088 to 763 MB/s.

## S3

`benchmarks/s3.sh` ran three times. Figures are medians.

- 64 writers of 4 KiB objects reached 15,000 puts/s on one chain and one disk. SeaweedFS 4.18 with 3 copies reached 5,100, and MinIO with 4 drives 900.
- On tmpfs, reads of 2 GB reached 1,870 MB/s, and 2,590 in ranges. The Go client reached 1,270, or 2,940 without its SHA-256 check.
- Uploads reached 510 MB/s, which MD5 limits, and 660 in parts. Both **miss** 80% of the Go client's 1,290.

`benchmarks/interfaces.sh` ran three times with TLS, on one chain and tmpfs. With more chains, [fewer reads stay in the gateway's process](gateway-speed.md#local-reads).

| Medians | chainstore | MinIO |
| --- | --- | --- |
| Objects of 60 MB, 1 and 16 readers | 810 and 5,800 MB/s; the latter **misses** MinIO's rate | 530 and 7,500 |
| Objects of 6 KB, 16 readers | 8,500/s | 11,000 |
| A boto3 upload | 280 MB/s | 270 |
| fsspec `find` of 800 objects | 9 ms | 125 with s3fs |

## Sync

`benchmarks/sync.sh` ran three times, with 2 chains on one disk. The peer is rclone into MinIO with 4 drives.

- Files of 250 MB reached 803 to 1,032 MB/s, as with `put -r`. That **misses** twice rclone's 508 to 634 MB/s.
- Files of 4 KiB reached 28,900 to 31,200 files/s, against rclone's 492 to 669. With a marker they **miss** 90% of `put -r`.
- These figures omit the read that [lists a run](../docs/instruments.md#one-run-per-name) with a marker. On 3 cores it added 10 to 12% for cached files, and a run of a million files needed 484 MiB.
- A 1 GB file was stored 1.2 to 1.4 s after its settle time.
- Watching a million unchanged files on tmpfs took 2.1 to 2.6% of a core and 179 MiB.
