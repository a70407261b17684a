# The speed of reads over HTTP and S3

## Problem

16 parallel S3 readers got a fraction of MinIO's rate, and a request for 50 ranges took 80 ms. A gateway is a client: it received each byte over TLS from a member,
which could be its own process, and encrypted it again with one system call for each 16 KiB. It has one connection to each member, whose reader decrypts on one core.

## Changes

`benchmarks/interfaces.sh`: one chain and one gateway, TLS, tmpfs, with minio-go as the client on the same 32 virtual cores. Every byte is compared, and a quarter of the objects get half of the reads.
MinIO (2025-01-20) is one process with 2 data and 2 parity drives. Each row adds one change. The rows ran in turn, three times, for 1.5 s per case.
The host was noisy: in the three rounds the cores waited 19, 13 and 3 s for it.

| | 1 reader, 60 MB objects, MB/s | 16 readers, MB/s | 16 readers, 1 MB objects, MB/s | 50 ranges of 16 KiB per request, requests/s |
| --- | --- | --- | --- | --- |
| Before | 603, 520, 496 | 1,447, 1,464, 1,469 | 788, 723, 749 | 55, 47, 54 |
| Up to 256 KiB of TLS records per system call | 721, 554, 705 | 1,800, 1,393, 1,853 | 872, 692, 793 | 45, 41, 52 |
| One lookup per download; `ReadRanges` for several ranges | 633, 677, 682 | 1,376, 1,847, 1,512 | 720, 799, 736 | 390, 478, 463 |
| Local reads | 758, 806, 908 | 5,040, 5,807, 6,986 | 2,398, 2,655, 3,247 | 592, 630, 816 |
| MinIO | 525, 524, 687 | 6,953, 7,491, 8,459 | 3,646, 3,824, 4,652 | Not supported |

- The saved lookup shows no gain in these figures. It saves one request and one confirmation for each download above 68 KiB.
- Coalescing copies the records once more, in an eighth of the download's window. A download with the smallest window does without it.
- A server of 2f5e6884 refuses `ReadRanges`, so a valid request got 400 during an upgrade. A model acting as a tester found that. The client now repeats such a request range by range.

### Local reads

The gateway's client hands a read of its own chain to `Tail.Read` in the same process, and gets the buffer back. So the epoch, the role, the confirmation, the memory pools and the block checksums are those of any read.
The client accepts only data or a proof of absence. After anything else, or a timeout, it takes the usual path, and avoids its server for 2 s.

| Option | Verdict |
| --- | --- |
| A pipe in memory as the connection | Not built. It keeps a copy, and one reader for all downloads |
| Only bytes in the page cache | Not built. The log is written with direct I/O, so it would gain on tmpfs and rarely on a disk |
| Every stripe of a long read | Chosen without hard disks. With archive disks the read would use one disk instead of three, so there the server takes the first 8 MiB and its own stripes |
| Skipping the confirmation for the blobs of an object whose manifest was just confirmed | Not built. It would be a second read path with its own fencing argument |

**With 20 chains, only a twentieth of a gateway's bytes are local.** The rest then arrive over 57 connections instead of 3.

The first version gave a local request no connection. A change that merged cleanly then read its pools through that connection, and the server panicked; the same tester found it before it was merged.
The request now has a connection that holds only its server.

`TestResumedGatewayReportsNoFalseAbsence` pauses each server until its chain has stored newer data, and resumes it with requests for that data in its sockets. Without the confirmation of a manifest's read, it fails with 404.

## Results and what is left

| 32 cores, the runs above | chainstore | MinIO |
| --- | --- | --- |
| Objects of 6 KB, 16 readers, per second | 8,362, 8,539, 9,774 | 10,274, 10,992, 12,535 |
| Ranges of 16 KiB, 16 readers, per second | 4,471, 4,916, 5,815 | 6,498, 6,771, 8,327 |
| boto3 upload of 500 MB, MB/s | 268, 282, 335; before: 319, 257, 283 | 238, 273, 322 |
| boto3 download, MB/s | 214, 186, 251 | 189, 203, 238 |
| fsspec `find` of 800 objects, ms | 9, 16, 8; with s3fs: 87, 112, 77 | With s3fs: 148, 117, 125 |
| fsspec `cat` of those, ms | 390, 560, 291; with s3fs: 2,202, 3,144, 2,009 | With s3fs: 3,207, 2,712, 2,149 |

| 3 cores of a busy machine for clients and servers, 2 s per case | chainstore | MinIO |
| --- | --- | --- |
| 16 readers of 60 MB objects over S3, MB/s | 1,733, 1,319, 1,914 | 1,511, 1,459, 1,235 |
| The same over HTTP; with the Go client | 1,836, 1,263, 1,635; 1,405, 954, 1,109 | |
| 16 readers of 1 MB objects, MB/s | 1,129, 1,008, 1,027 | 800, 1,011, 779 |
| 16 readers of 6 KB objects, per second | 6,356, 6,063, 6,520 | 3,623, 5,678, 3,828 |
| 500 downloads at once, MB/s; none was refused | 1,303, 1,119, 1,295 | 1,402, 1,720, 1,450 |
| `get`; `cat` of 500 MB, MB/s | 552, 396, 683; 718, 754, 719 | |

- **16 readers on 32 cores reach 0.72 to 0.83 times MinIO, which misses the target.** On 3 cores the median is ahead, so the CPU time per byte is not the cause.
  A server takes at most 16 processors, and MinIO all 32. That is the next thing to test, with `GOMAXPROCS=32`; it was not measured. Neither was a cluster of several chains.
- In a profile of the gateway, AES takes 21%, the kernel's copies and its zeroing of socket pages 21%, CRCs 8% and `memmove` 7%.
- A small read waits for a confirmation of the epoch, and a range of a large object for two. MinIO's single process needs none.
- boto3 used 1.1 s of CPU for 400 MB, so on 32 cores the client limits both systems. The upload is 3 to 13% ahead, which is within the noise; the changes show no gain for it.
  On 3 cores, single runs gave 154 MB/s before and 225 after, against MinIO's 346: three copies pass through TLS, and the gateway computes both an MD5 and a SHA-256.
