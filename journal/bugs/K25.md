# K25: Appends were late during repair

Found by `scenario repair steady`, whose live p99 was 35 times normal ([repair.md](../repair.md)).
Each row below has three runs under 100 MB/s, unless stated. They had 8 to 12 cores of a dedicated machine, with other cases on the rest. No append failed.

**That scenario does not starve appends.** With a deficit of 5 GB, they kept at least 99.7% of their rate. The target for p99, twice normal, was missed until [repair-speed.md](../repair-speed.md).

| Storage | Repair, MB/s | Live p99, ms | Times normal |
| --- | --- | --- | --- |
| One disk for all servers | 194, 105, 460 | 423, 314, 54 | 22, 28, 4.9 |
| tmpfs | 164, 595, 687 | 97, 23, 20 | 1.8, 1.8, 2.1 |

**With a small or hard log disk they were late.** This is `diskbench repair` on emulated hard disks, with packs of 1 GiB and a deficit of 8 GB.

| Log disk | Slowest append, s | Live p99, s |
| --- | --- | --- |
| Ten packs, as recommended | 2.3, 0.3, 0.4 | 1.1, 0.1, 0.1 |
| Three packs, the minimum; six runs | 16 to 36 | 9 to 26 |
| A hard disk, in a modified case | 39, 25, 27 | 34, 21, 23 |

A script ran the second row. In its one run, on 20 cores, the slowest append took 0.8 s without repair and 21 s with it.
On 4 cores it took 18 to 45 s even without repair, for both kinds of log disk. So repair's part in the third row is not established.

**Cause with three packs.** The head limits appends while a member's log disk is nearly full, and ingest alone needs 2.3 packs. The returning server copied
the last window of the sealed log as segments, which took the rest. `WaitForLogSpace` then slowed that copy to a chunk per second, so the window stayed incomplete
and could not be packed. In a timeline it stayed for 33 s, although both peers had its pack after 10 s.

**Fix.** A gap that no peer has packed may take the log space beyond three packs, and at least an eighth of a pack or one segment. On a hard log disk only the latter applies.
A longer gap waits for the pack, if a peer with archive disks holds all of it and the log is sealed, or will be by this server's admission. After 90 s without a new pack, it is copied anyway.

The figures are from a shared machine, at a quarter of the scale: disks of 50 MB/s and 32 ms per seek, 1,875 appends/s, packs of 256 MiB and a deficit of 2 GB. The runs alternated.

| Three packs | Slowest append, s | Live p99, s | Repair, s |
| --- | --- | --- | --- |
| f4b15d34 | 6.5, 13.5, 9.4 | 3.2, 8.1, 6.6 | 31, 34, 32 |
| Parallel repair without the fix, one run | 6.5 | 3.9 | 26 |
| With the fix | 0.11, 0.07, 0.07 | 0.04, 0.03, 0.02 | 27, 32, 33 |

**Cost.** With such a log disk, the last window has one copy less until a peer has packed it, and it is then copied. That added 9 s with packs of 1 GiB.

**Test.** `TestP5RepairLeavesASmallLogDiskToAppends`, `TestRepairWithSpareLogSpaceWaitsForNoPack`, `TestRepairOntoASmallLogDiskEndsIfNoPeerCanPack`. They check the mechanism.
The script load_repair_with_small_log_disk checks the latency, among the slow known bugs. A script in virtual time could not replace it: with packs of 1 MiB, syncs of 1 to 4 s
and an append every 50 to 300 ms, no append took over 0.31 s, with the fix or without.

**A hard log disk is [K12](K12.md).** Repair now writes at most a segment's or an eighth of a pack's bytes to it, but appends are still late. They were offered 105 MB/s in blobs of 1 MiB, in single runs on a shared machine:

| Hard log disk | Appended, MB/s |
| --- | --- |
| Without repair | 78 |
| A server returns | 68 |
| The same, and the peers' page cache is cold, so that they read the last window from the log disk to pack it | 57 |

So that load exceeds the capacity without any repair, and a return lowers it further. The quarter-scale disks were useless for this case: their syncs take four times as long.

**Failed attempt.** Both ends of a pack's transfer waited up to 1 s per chunk while an urgent job of the archiver used their disk.
The slowest append took 15, 15 and 19 s. The sources were not the limit.

**Not tried.** Writing repaired segments to an archive disk. It would copy each byte twice, and occupy a disk that a pack needs.
