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

