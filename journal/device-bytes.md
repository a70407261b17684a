# Device bytes per payload byte

## Problem

At the archive's average load, 355 mixed appends/s per chain, a server without archive disks wrote 2.7 bytes per payload byte in its first 30 s. The target is 1.3.

## Roofline

The head collects about 2.8 appends, 37 KB, per batch. A batch is aligned to 4,096 bytes, and the benchmark's sizes are multiples of that, so its metadata costs a whole block.
Its mark costs another. That makes 1.22. The rest was [zeros for the next segment](log-reuse.md): once the log's bytes, and 1.5 times while the files grow.
[The catalog](catalog-cost.md) added up to 0.8 on an old server, which no short run shows.

## Options

One chain for 30 s on a shared machine, all variants side by side, each on its own loop device. *Process* is what the kernel charges to the servers, as `measure.sh` prints it.
*Device* includes the filesystem's journal. CPU is that of the three servers per append.

| The next segment | Process | Device, XFS | Device, ext4 | CPU in µs: XFS; ext4 | p50 in ms: XFS; ext4 |
| --- | --- | --- | --- | --- | --- |
| Is written with zeros | 2.72, 2.74 | 2.73 | 2.80 | 487; 484 | 5.6; 5.9 |
| Grows by appending | 1.26, 1.30 | 1.32 | 1.91 | 511; 517 | 5.8; 12.2 |
| Is allocated (chosen) | 1.28, 1.28 | 1.33 | 1.59 | 441; 455 | 6.0; 12.5 |

On ext4 without a journal, two more runs gave 1.25 and 1.30 against 2.75 and 2.73, 601 and 568 µs against 640 and 629, and a p50 of 6.5 and 6.8 ms against 6.6 and 6.9.

An allocated file keeps its size, so its write is one operation with `RWF_DSYNC`, like an overwrite. The filesystem still records that the blocks are written:
three blocks of ext4's journal per sync. **So ext4 misses the target on the device, and the median there is higher.** One such write took 0.9 ms against 0.27 on the
busy machine, and 1.5 ms beside a second writer on the same journal, which all three servers shared here.

Zeros cost as many bytes as the write itself, so they are kept where the mean write is under 16 KiB. That includes a lone client with small blobs, whose latency they lower.
A hard disk keeps them too: a commit costs it 28 ms, and it does not wear out. The choice is made for each file, so it follows a change of the load two segments later.
At first a hard disk was whatever the disk's queue took for one. It takes every disk for one at the start, so the first file got zeros, and runs of 20 s had 1.41 to 1.52. The test of the disk's syncs now has to agree.
The second file was then still decided by as little as one write, which gave 1.27 to 1.47. With a sample of half a file, nine runs had 1.25 to 1.29, three of them with TLS and archive disks, against 3.0 to 3.1 for f4b15d34.
The head waits less for a batch when the disk is faster, and four runs at a lower latency had 1.30 to 1.32.
With archive disks, archived segments replace both kinds after the first pack, and a pack adds 1.004 bytes on its own disk.

## Rejected

- `FALLOC_FL_WRITE_ZEROES` would give written blocks without any transfer. Neither the virtual disk nor a loop device here accepted it, so it could not be tested.
- Marks of 512 bytes would lower the counter by 0.1. A device with 4,096-byte sectors writes as much as before, after a read.
- A longer wait for a batch would add its length to every append's latency.
