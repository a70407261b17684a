# Overwriting log space

With a hard disk for the log, 7,500 mixed appends/s had a p99 of 4 to 22 s, and appends took up to 34 s ([results](hard-disk-results.md#no-ssd)).
On an SSD, a sync that extends a file takes about twice as long as one that does not. Hard-disk figures are from the emulator, which is a model.

## Roofline

The load is 100 MB/s, half of the disk's rate. With a fixed cost F per sync, a disk that never idles has a cycle of 2F, and an append waits one to two cycles.

| Sync | Device requests | F | Longest wait | Rate with groups of 16 MiB |
| --- | --- | --- | --- | --- |
| Extends the file | Seek to the data, seek to the journal, flush, commit block, flush | 37 ms | 148 ms | 139 MB/s |
| Overwrites | Flush | 9 ms | 36 ms | 180 MB/s |

Any other journal commit takes the disk for about 35 ms, and so does a blob of 7 MB. The backlog then drains at 80 MB/s or less.
A p99 of 150 ms therefore tolerates two or three such events in a row, on any of the three members.

## Where the time went

A trace of every device request showed about 12 journal commits per segment, in a burst of one second out of every 2.6. That left the
extending log about 110 MB/s, so any disturbance became a backlog that hardly drained. The archiver read nothing from the log disk, and unlinks did not show.

| Source | Commits | Now |
| --- | --- | --- |
| The two directories above a new segment. On ext4 every sync of a directory forces a commit, even if it has not changed | 2, in the live path | Once per epoch |
| The new segment's name | 1, in the live path | Unchanged |
| The index file and its name | 2 | In turns with the live log |
| The catalog's flush and compaction | 3 to 7 | Once per pack. Recovery adopts the index files anyway |
| Preparing a spare file | None | 1, and 1 per pack |

## Telling old content from new

Recovery, seals and the proof of loss rely on a file's size, and on a torn write leaving zeros or noise. Old content breaks both. A payload can
imitate a batch of a future position. And members reuse identical segments, so two torn copies agree, which a seal takes for corruption of a committed batch.

| Option | Verdict |
| --- | --- |
| Zero each freed segment | A hard disk has no bandwidth for it |
| A secret in each batch header | Changes the wire format. Finds no end after a damaged header, and torn copies still agree |
| An end marker after each write | The next write starts 4 KiB back, which doubles F. Torn copies still agree |
| XOR with a key per file | Solves everything, but copies every byte, and members' files differ |
| A checksum of each old sector, and no reuse of a file with an imitation (chosen) | 0.8% more bytes, and one pass over the page cache |

The rejected options were not built. With the checksums, one procedure, *trimming*, turns the file into what appending would have left. It runs
before anything uses the file's size, so no other code knows of old content. Imitations are excluded separately, so that safety does not rest on an intact footer.
If damage destroys the checksums of an open segment, or both copies of its footer, its old content counts as a torn write, and a seal may send it to another server of the chain.

Two of the first 12,000 seeds showed a case that trimming misses. Damage hit the old sector just after the log's end on two members, so it no longer looked old.
The two copies matched, and the seal added a batch that had never existed, as corrupt. Without valid metadata, a copy now counts only if its header names
the position, or its checksum shows that it did. I first took the oracle to be too strict, and tried three exemptions before I saw that no such batch had been written.

A deleted file keeps its content for its readers, but an overwritten one does not, so a file is recycled only after they have closed it.

## A hard disk for the log

`diskbench -duration 28s no-ssd`, with packs of 1 GiB. Its first step starts with no spare file, and gets the first after about 25 s. Its second step overwrites.
Bold figures are from an idle 32-core VM. The others are single runs of 28 to 50 s on 8 cores of a VM with a load average of 18 to 140.

| Step | First step: p99; slowest, ms | Second step: p99; slowest, ms |
| --- | --- | --- |
| Before | **3,900, 7,100**; up to 34,000 on the busy VM | |
| Reuse | 22,000; 26,900 | |
| Write-back in aligned parts of 2 MiB | 6,200; 9,900 | 609; 1,186 |
| Fewer commits | 696; 1,855 | 416; 922 |
| Groups sized by F alone | **449, 417, 302; 939, 990, 447** | **198, 255, 188; 264, 326, 257** |
| 150 ms between background syncs | 1,056; 2,630 | 252; 374 |
| [The same, three more runs](hard-disk-results.md#a-hard-disk-for-the-log) | 389, 475, 455; 686, 1,070, 1,334 | 218, 265, 43,450; 295, 767, 54,591 |

The rate was 7,460 to 7,500 appends/s in every bold run since, and no append failed. The median is 157 to 176 ms without spare files, and 42 ms with them.

The target of 150 ms is missed. A segment still has five commits, or writes that take as long. With packs of 4 GiB the catalog's flush is four times rarer,
and the first step lasts four times longer; that was not measured. Zeros for three packs at each start would remove the first step, but would fill an idle server's disk.

A second client doubled the load for 8 s, in two runs on the busy VM. No append failed, but the slowest took 31 s in the first step, and 21 and 23 s in the second.
Its processors were short, so the log took only 101 and about 140 MB/s, and the excess of 800 MB drained slowly. Clients get equal shares of a saturated
chain, so those that drew the largest blobs wait until the whole backlog is gone. In arrival order the longest wait would be about 8 s. That was not tried.

Wrong guesses:

- Reuse alone lowered the rate to 70 MB/s. A recycled file keeps its cached folios of 2 MiB. Write-back started every 512 KiB, and the kernel skips a folio
  that it is still writing, so each group needed a second pass over the disk.
- A sync of an unchanged directory was assumed to be free.
- Faster syncs made the groups smaller, 4 MiB as on an SSD, which slowed the draining of a backlog.
- The queue's pause after a background operation ends with the next live sync, so it did not separate the commits.

## Zeros for the next segment

Without archive disks nothing is freed. Zeros are then written ahead, if the live log needs under an eighth of the rate at which the disk takes them.
The first version wrote a whole file in a quarter of the disk's time. With 60 servers on one device, that raised p99 in the first 7 s from 11 to 14 ms
to 19 to 28, on different VMs. It is in the commit "Overwrite spare files with the live log". Now zeros follow the log at 1.5 times its rate, in files that grow from 16 MiB.

Three alternating runs on the idle VM's ext4 disk, with the same code:

| Work | Without zeros | With zeros |
| --- | --- | --- |
| One client, 4 KiB, 6 s: p50, ms | 1.04, 1.25, 1.26 | 0.80, 1.13, 1.06 |
| The same: CPU per append, µs | 1,154, 1,341, 1,335 | 984, 1,328, 1,251 |
| 20 chains, 7,100 mixed appends/s, 12 s: p50, ms | 6.9, 10.1, 8.2 | 4.9, 7.7, 5.9 |
| The same: p99, ms | 91, 44, 43 | 37, 38, 45 |
| The same: CPU per append, µs | 1,178, 1,093, 1,122 | 1,142, 1,229, 1,210 |
| 4 KiB, 512 connections, 4 s: appends/s | 86,600, 72,400, 74,200 | 84,300, 69,500, 75,400 |
| Mixed, 512 connections, 4 s: appends/s | 51,000, 42,300, 44,700 | 49,400, 43,300, 41,800 |

The median falls by 10 to 29%, which does not reach 0.6 ms for one client. The expected saving of CPU at low load did not appear.
Saturated runs wrote the same bytes with and without, and differ within their spread. At low load the device takes 2.3 times the bytes while the files
grow, and twice as many afterwards, which costs an SSD endurance. With archive disks, recycling replaces the zeros.
Zeros were later [limited to small writes and hard disks](device-bytes.md).
