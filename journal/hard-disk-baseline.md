# Baseline on emulated hard disks

Every earlier figure came from SSD or tmpfs. This is commit b6cd9d4, NATS JetStream 2.15.3 and SeaweedFS 4.18 on emulated
hard disks, before log and archive disks existed. The emulator is a model, not hardware.

## Method

`diskbench -duration 10s -data-size 2GiB -repeat 3 CASE`, see [the benchmarks](../benchmarks/README.md). One chain, 4 disks per
server as data directories, 450 connections and prefixes (Zipf 0.5), mixed sizes, a cold page cache. Cells list every run in order.

Seven cases ran at once on a shared 32-core machine with other work. Its load average was 70 to 290, which includes the threads
that wait for emulated disks. One run of the first row and two of the repair row stalled with their disks under 45% busy, so
the machine lowered them. The runs are short. Use them for the order of magnitude, and measure side by side for a ratio.
They used the emulator's first store (see below).

## b6cd9d4

No read returned wrong data or failed. Appends failed and epochs changed only where stated.

| Work | Result |
| --- | --- |
| 7,500 appends/s offered (also the row without SSD) | 4,336, 4,646, 3,521/s taken; p99 7.8, 6.9, 12.1 s |
| Closed loop | 3,377, 3,782, 3,725/s; 45, 49, 50 MB/s; p99 255, 193, 203 ms |
| `cat`, 1 reader | 4.5, 5.7, 2.9 MB/s |
| 16 readers | 3.0, 4.2, 1.0 MB/s |
| 256 readers | 1.3, 2.0, 0 MB/s |
| `get` of 2 GiB | 113, 147, 170 MB/s |
| Random 4 KiB reads, 4 in flight | 1.54, 1.48, 1.58 seeks each; p99 69, 57, 76 ms |
| The same beside 16 readers | p99 1.9, 2.0, 1.9 s |
| 7,500/s offered beside 16 readers | 2,601, 2,369, 2,938/s; p99 26, 27, 21 s; one epoch change in the third run |
| 7,500/s offered beside `verify` | 3,746, 3,768, 3,632/s; p99 10.6, 10.6, 11.4 s (alone: 10.8, 6.8, 5.4 s) |
| Repair under 7,500/s offered | 35, 22, 20 MB/s, unfinished after 10 s; 83 failed appends and a second epoch change in the second run |
| One of 4 disks emptied, idle chain | 62, 81, 89 MB/s from the server's start; 3, 3, 2 epoch changes |
| One of 8 disks emptied | 65, 74, 55 MB/s; 3, 2, 3 epoch changes |
| Background scrubbing, just after a start | 0.32, 0.27, 0.35 MB/s per disk |
| `verify` | 43, 40, 41 MB/s per disk with 4 disks |
| One damaged byte | 271, 273, 272 MB written |
| Peak server memory | 158 MiB in the closed loop, 470 MiB during repair under overload |

The loss of a log disk has no baseline. Append p99 in ms at 2,000 appends/s, in four runs:

| Beside | p99 |
| --- | --- |
| Nothing | 173, 123, 183, 127 |
| 1 reader | 538, 1,218, 6,410, 8,446 |
| 16 readers | 3,455, 187, 9,708, 5,255 |
| 256 readers | 2,292, 24,133, 2,560, 4,751 |
| `get` | 172, 134, 1,914, 238 |
| Random reads | 218, 522, 227, 128 |
| `verify` | 1,585, 1,597, 1,203, 1,411 |
| Repair (16 to 51 MB/s; one epoch change for the return) | 819, 961, 876, 727 |

The disks' counters show two causes. A server writes to one of its disks at a time. Reads go only to the tail, and there
mostly to one disk at a time. The spread in the last table is probably whether that is the disk with the live segment.

## Peers

The drivers are not in the repository, because they would add NATS's client to the module. They use diskbench's disks,
sizes, prefixes and order of reads: a closed loop of 450 writers for 10 s, an untimed fill to 2 GiB, and then cold reads.

- **NATS** has one store directory per server, so each disk has its own 3-server cluster with one stream, `sync_interval:
  always` and 3 replicas. It acknowledges after 2 of 3 syncs, so its guarantee is weaker. A prefix is a subject, and is read
  by a filtered consumer, after a pause that expires the server's block cache. Its Raft log is on the hard disks too.
  One stream per prefix was not tried.
- **SeaweedFS** has 3 volume servers with one volume per disk. The client writes and syncs all 3 replicas, because the server's
  replication syncs one. It has no prefixes: the client keeps each prefix's IDs in memory, and reads 16 at a time from all
  replicas, in any order.

| | Closed loop, MB/s | Appends/s | 1 reader, MB/s | 16 readers, MB/s |
| --- | --- | --- | --- | --- |
| b6cd9d4 | 45, 49, 50 | 3,377, 3,782, 3,725 | 4.5, 5.7, 2.9 | 3.0, 4.2, 1.0 |
| NATS | 14, 15, 15 | 1,023, 1,158, 1,076 | 1.2, 1.6, 1.7 | 27, 33, 33 |
| SeaweedFS | 36, 51, 45 | 2,643, 3,707, 3,188 | 13, 12, 13 | 22, 21, 23 |

NATS reads whole blocks of interleaved subjects, so its 16 readers share what they load. That gain needs them to be at the same position.

## The emulator's store

Three replicas of a 3-minute run need 53 GB as plain images, so equal 4 KiB blocks are stored once. Blocks are compared by
content and every request is charged in full. With `dd`, one disk writes 197 MB/s and reads 197 MB/s. A synced 4 KiB write
takes 37 ms if it extends a file, and 11 ms over written blocks.

The test of the store was 12 disks that each write 1 GiB at once, which takes 5.4 s in the model:

| Store | Seconds | Disks busy |
| --- | --- | --- |
| First: on the Go heap, copied before the request is queued | 9.7 | 78%, with extra seeks, as the copies reordered requests |
| Queued first | 9.3, 18.7, 6.8, 8.2, 6.3 | 30 to 87% |
| Outside the heap, huge pages | 18.0, 11.5 | 30 to 48% |
| Outside the heap, small pages (chosen) | 6.0, 6.5 | 86 to 91% |

Huge pages were a wrong guess. The machine's load changed between these runs, so the last gain is uncertain. If a result
shows idle disks on a busy machine, the emulator may be the limit.
