# The persist mark

## Problem

After a crash of all members, damage to the last batch looks like a torn write. [record-1](bugs/record-1.md) closed that with the commit record: a receipt waited for a
second, committed batch. That costs a second round along the chain, and [doubled one client's latency](fix-costs.md#the-commit-record-alone).

## Options

A model enumerated every crash state of one batch on three members, with every set of damaged copies. The latencies are from a bare prototype, on one disk.

| Evidence | p50, ms | Fewest faults for a receipt to read `unwritten` | For an unacknowledged range to read `data_lost` |
| --- | --- | --- | --- |
| None | 0.49 | 3 | Never |
| Commit record | 0.88 | 6 | 3 |
| A mark, synced after the batch (chosen) | 0.80 | 6 | 1 |
| An intent, synced beside the batch | 0.70 | 6 | 0: a power loss suffices |
| A second copy of a small batch, beside it | 0.71 | 6 | Never, but it needs the mark above 60 KiB, and doubles the bytes |

## Decisions

- **A mark is no watermark.** It says that one member has synced a range, so a lone survivor would expose a single copy. Only a final seal without a witness uses it.
- **Eight copies in a slot.** Headers are merged across members, but their marks differ. So each sector of a slot has the record, and the merge is within the slot.
  Every record that was ever written is true, so a torn or stale slot needs no detection: the highest valid record counts.
- **Marks are read by recovery, not by the seal.** A read error then makes the disk unread, which already keeps its server unheard, is retried, and shows in `status`. A seal gains no I/O.
- **A directory of their own**, so that one listing finds every mark, also those of final logs that a crash left behind.
- **Two equal writer tasks.** The one that has synced a batch writes its mark at once, and the other takes the next batches. The prototype had measured 1.17 ms with the mark in the writer, and 1.36 in a second task.
  A mark under 30 µs, as on tmpfs, wakes nobody.
- **An explicit `finish-upgrade`.** Raising the map's format automatically would end the way back just when an operator wants to watch the new release.
- **An empty batch is marked too.** Skipping that would save 4 KiB after each idle period, but the mirror and the archiver could then pass every mark.

Three needs appeared only in the code:

- The marks of a final seal are deleted, and the log may have no watermark. `rebuild-registry` would then have discarded that epoch with its receipts. The seal's length now stands for them.
- Trimming a reused segment zeroes the sectors of a damaged batch that equal the old content, unless a later header covers the batch. It now spares those below the mark too.
- A hung mark was hidden by the batches that were still synced beside it, so marks have their own timer.

The head's receipt no longer implies that the middle knows the watermark. So a lone survivor can lack the newest receipts also without a restart, if both others fail within one message's delay.

## Hard disks keep the commit record

The plan was to remove the commit record except for upgrades. But it continues the log, whereas a mark takes the head away and back. On the emulator the fixed cost of a sync rises from 8 to 24 ms or more.
`diskbench -duration 10s -pack-size 256MiB no-ssd` offers 7,500 mixed appends/s. These are alternating runs on 3 cores of a shared machine. No append failed.

| Step | Commit record | Marks, forced |
| --- | --- | --- |
| New files: appends/s | 6,761; 6,795; 6,905 | 5,951; 6,127; 6,494 |
| The same: p99, ms | 1,577; 1,362; 1,389 | 7,729; 5,218; 3,510 |
| Reused files: p50, ms | 226; 257; 238 | 410; 353; 218 |
| The same: p99, ms | 643; 788; 693 | 1,648; 753; 674 |

So the proposer chooses the format of each epoch from its members' reports.

| How a server knows its disk | Verdict |
| --- | --- |
| The kernel's `rotational` flag | Not built. Virtual disks state it for SSDs too |
| The disk queue's model | It counts an idle disk as a hard one, and changes with the load |
| The existing test writes | They commit the filesystem's journal, which a busy SSD delays, and only one or two precede the first epoch |
| The fastest of 16 overwrites of one block, at the start (chosen) | A hard disk needs a revolution for each, and load cannot make it faster. A wrong result costs only speed, until the next start |

A marker inside the log, after each write, was not built: the next write would overwrite the newest evidence. A header flag that forces a sync before its batch is the commit record again.

Wrong guess: six runs showed no difference between the default and forced marks. `diskbench` started its servers with the emulator's delays off, so both had marks.

## Gain

One chain, alternately on a quiet 32-core VM. NATS's p50 in the same runs was 1.86, 1.72 and 1.67 ms.

| Case | Commit record | Marks |
| --- | --- | --- |
| One client, 4 KiB, disk: p50, ms | 1.49; 1.57; 1.50 | 1.39; 1.36; 1.58 |
| The same: CPU per append, µs | 2,177; 2,162; 2,212 | 1,746; 1,742; 1,934 |
| The same: device bytes per payload byte, with the zeros of spare files | 7.0 | 5.7 |
| 4 KiB, 512 connections, disk: appends/s | 57,069; 38,158; 54,428 | 61,358; 66,774; 61,386 |
| The same on tmpfs | 92,402; 104,784; 108,123 | 104,695; 97,411; 123,979 |

That is 0.8 times NATS's latency, and **misses** the target of 0.7. On loopback the saved round is cheap, and both designs sync twice. The servers' CPU time exceeds the latency, so wake-ups are what remains.

With a delay between the servers, from a TUN device on the shared machine, one client's p50 halves. With 64 clients that device was the limit for both.

| Round trip | Commit record, ms | Marks, ms |
| --- | --- | --- |
| 2 ms | 12.8; 12.3; 8.8 | 9.5; 4.9; 4.9 |
| 20 ms | 63.3; 63.7; 70.5 | 32.3; 35.2; 36.4 |

### The roofline of the two writes

These are a direct write of 8 KiB and then one of 4 KiB, each with `RWF_DSYNC` over written blocks. The figures are p10 and p50 in µs, of 1,000 interleaved rounds on the shared machine.

| Method | One writer | Three on one disk |
| --- | --- | --- |
| The batch alone | 77; 110 | 145; 191 |
| Two io_uring submissions (the product) | 149; 208 | 246; 320 |
| One linked submission | 136; 177 | 223; 286 |
| Two system calls | 116; 174 | 212; 438 |
| A slot of 512 bytes | 159; 248 | 259; 469 |

A link saves about 30 µs there, and was not built, because it would tie the slots into the log writer's write and its retries.
A short slot is slower, and would lower only the counted bytes, since a flash page or a hard disk's sector has 4 KiB.

## Checks

- 3,000 new seeds passed before the default changed. 2,447 had marks, with 960,226 checks of every member's mark. 19 ended at the accepted cost, the loss of an unacknowledged batch's only copy.
- The power of three servers was cut 30 times at a receipt, on ext4 and XFS over devices with a volatile cache. In all 90 cases the server had a mark that covered the batch, and none had a later header.
- 35 further cuts of one, two or all servers ran under the independent checker's load, with 62,706 operations and no violation.
- The rolling upgrade passed with and without TLS.
