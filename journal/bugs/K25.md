# K25: Appends are late during repair (open)

Found by `scenario repair steady`, whose live p99 was 35 times normal ([repair.md](../repair.md)).
Each row below has three runs under 100 MB/s, unless stated. They had 8 to 12 cores of a dedicated machine, with other cases on the rest. No append failed.

**That scenario does not starve appends.** With a deficit of 5 GB, they kept at least 99.7% of their rate. The target for p99, twice normal, is still missed.

| Storage | Repair, MB/s | Live p99, ms | Times normal |
| --- | --- | --- | --- |
| One disk for all servers | 194, 105, 460 | 423, 314, 54 | 22, 28, 4.9 |
| tmpfs | 164, 595, 687 | 97, 23, 20 | 1.8, 1.8, 2.1 |

**With a small or hard log disk they are late.** This is `diskbench repair` on emulated hard disks, with packs of 1 GiB and a deficit of 8 GB.

| Log disk | Slowest append, s | Live p99, s |
| --- | --- | --- |
| Ten packs, as recommended | 2.3, 0.3, 0.4 | 1.1, 0.1, 0.1 |
| Three packs, the minimum; six runs | 16 to 36 | 9 to 26 |
| A hard disk, in a modified case | 39, 25, 27 | 34, 21, 23 |

`load_repair_with_small_log_disk.py` runs the second row. In its one run, on 20 cores, the slowest append took 0.8 s without repair and 21 s with it.
On 4 cores it took 18 to 45 s even without repair, for both kinds of log disk. So repair's part in the third row is not established.

**Likely cause with three packs.** The head limits appends while a member's log disk is nearly full. In three timelines the returning server
had the most unarchived data, up to 3.3 GB. `waitForLogSpace` lets repair take log space whenever the archiver has no job.

**Failed attempt.** Both ends of a pack's transfer waited up to 1 s per chunk while an urgent job of the archiver used their disk.
The slowest append took 15, 15 and 19 s. It is not in the product.

**Not tried.** Writing repaired segments to an archive disk. Stopping repair instead could leave a window incomplete, which the archiver cannot pack.
