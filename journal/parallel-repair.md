# Repair and scrubbing on all disks at once

## Problem

Repair was one task that copied batches, and a pack reproduces a batch at a seek or two per record. The scrubber was one task that started at a random
offset. One flipped bit rewrote a whole segment. [The baseline](hard-disk-baseline.md) repaired 20 to 35 MB/s and verified 40 MB/s per disk.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| What moves | Batches; the pack's file | The file, once 1/128 of its range is missing. That ratio is computed from seek counts, not measured |
| Read a received pack back | At once; never; only before deleting a copy | The last. Reading at once halves the rate: 4 disks give at most about 330 MB/s, less the archiver's share. Replaced files stay until reclamation has verified the pack |
| Resume | A recorded offset; verify the partial file | Verify it. Blocks check themselves, so no state is needed. It costs one local read |
| Find the invalid blocks of a damaged batch | Remember them; read the pack; use the batch table | The table. A remembered list does not survive a restart, and could miss a second block of the same batch |
| Damage in a segment | A new file; overwrite the wrong blocks | Overwrite, if another file has the whole batch. A torn write could destroy the last good part of a merged batch, so that still gets a new file, as do read errors and truncation |
| Position in a pack | A proportional log offset; a file offset | A file offset. The other is no batch boundary, and would mark false damage if segments replaced the pack |
| `--scrub-rate` | Per disk; per server | Per server, with a default per disk. Deployments that set 580MB would have scrubbed at full speed |

A source refuses batches that it has archived since the transfer was planned. Without that, a copy from segments would slow to the speed of seeks when the
peer packs the sealed log, which it does as soon as the returning server is admitted.

## Measurements

`benchmarks/diskbench`, three runs each. The first two rows are from an idle machine that ran both at once, the others from a busy one.

| Case | Result |
| --- | --- |
| `repair`: 10 GB missing, 7,500 appends/s, packs of 1 GiB | 256, 343, 340 MB/s over the first 30 s, start-up included; none had finished. Append p99 12.5, 20.6, 10.5 ms; no failed append; 451 MiB |
| `beside-no-archive`, `repair` | 25, 31, 40 MB/s; p99 20, 18, 18 times normal. See below |
| `disk-loss-4`: 1.2 to 1.5 GB lost | 5.2, 4.0, 5.2 s with start-up; each disk of the server busy for 2.0, 2.1, 2.4 s |
| `disk-loss-8`: 1.2 to 1.3 GB lost | 4.0, 3.8, 3.9 s; each disk busy for 1.0, 1.1, 1.1 s |
| `log-loss`: 2 GB archived | 68 MB fetched, which is the unarchived part; 3.8, 3.7, 3.9 s |
| Scrubbing | 7.4, 7.4, 7.7 MB/s per disk over 30 s that include its delay after a start: 29 days for 18.75 TB. The set rate is 10 MB/s |
| `verify` | 82, 101, 89 MB/s per disk |
| One damaged byte in a pack | 4,096 bytes written in 4 of 6 runs. The others wrote 213 and 283 KB in all, with the scrubbers saving their positions |

The rebuilds are so short that start-up dominates their time. Their busy times show the scaling.

A copy that shares a disk with the archiver gets 15 parts in 40 of it. In one timeline the last two packs ran at about 55 MB/s each, while the other disks had
no repair work. Chunks of 8 MiB instead of 4, a larger share, and choosing a source whose archiver is idle were not tried.

## Admitting a server on hard disks

Without archive disks, at 2,000 appends/s, the epoch change stalled appends for 1 to 2 s. A trace of the devices and the servers' logs gave this sequence.

| Step | ms | Change |
| --- | --- | --- |
| The seal waits for the write in progress and reads the window back | 130 to 180 | The head first commits its window, and those appends get receipts |
| The window's extension is copied | 130 | There is none |
| Each member stores the projection, with two syncs | 60 to 150 | |
| The new log's directory and first segment | 150 to 300 | |
| Each retry waits for a commit before its lookup, and 220 records are read back at a seek each | 200 to 1,200 | A write that was in no batch is refused as such, and is sent again as a first attempt |
| The backlog is written at about 70 MB/s | 300 | |

| Version, in intervals of 6 to 12 s | Append p99, ms |
| --- | --- |
| Before | 1,831, 882 |
| The head commits its window | 855, 973 |
| Also no needless retries | 471, 735, 816 |

The p99 alone was 114 to 203 ms. The first guess was that the seal's work dominated, but removing it alone gained little. What remains is about eight dependent syncs of 37 ms,
so an interval of 12 s that contains an admission cannot have a p99 within 3 times. Creating the next log's directory early was not tried; its name has the projection's checksum.

## The pacer

"Prototype: repair without the latency pacer" relied on the scheduler alone. It gave 326 and 313 MB/s in the first row (a third run timed out), and 39 and 62 MB/s
in the second, with the same p99. The gain came from its chunks of 4 MiB: the pacer's 512 KiB cost a hard disk one sync each. The pacer stays for batches,
because the scheduler sees neither the network nor a device that servers share, and a hard disk now gets 4 MiB. That gave 53 and 64 MB/s. Copies of packs are not paced.

## Wrong guesses

- **The second row's p99 of 3 s is repair's writes.** It was the epoch change that admits the server. About 220 appends were retried, and for each one every
  member read the whole batch from the device, ahead of the live log: up to 94 reads at once. Retries of one batch now share one fill, which gave 1.3 s in two
  runs, or 6 to 7 times normal. One run without it also gave 1.2 s. The rest includes 0.5 s from the seal to the adoption. **The target of 3 is missed** in a window of 12 s
  that contains the admission. The load `admitted-repair` excludes it, and [gave 1.2 to 1.3](hard-disk-results.md).
- **A file with a pack's final name is synced.** A resumed transfer or a repair in place can leave valid, unsynced blocks in it. The simulation found that; recovery now syncs what it adopts.
- **Closing the writers once is enough to replace a range.** The simulation opened a segment in between, and the installation waited for ever.
- **The default scrub rate covered all disks.** It counted only log disks, and the first measurement gave 1.3 MB/s per disk.

## Limits

- Batches come out of a pack slowly on a hard disk. That path serves servers without archive disks, other pack sizes, and one more case: segments on a lost log disk
  that a surviving catalog still names, because a pack can replace only extents whose rows can be listed.
- Missing batches of one log were written by one task, until [repair-speed.md](repair-speed.md).
