# The catalog's cost per segment

Figures are from a shared machine.

## Problem

With 9,000 connections, Pebble took 13% of the servers' CPU. Each closed segment inserts a row per file and one per writer, and was followed by a flush.
Those rows lie all over the key space, so the compaction after each flush rewrote the whole base level, which could have 256 MiB.

A short benchmark hides most of that, because its catalog is small. A Pebble database with the rows of 5,000 segments of 450 files, 205 MB, showed it:

| Limit of the base level | Written per further segment | CPU per segment | Levels | A seek | Block reads per seek |
| --- | --- | --- | --- | --- | --- |
| 256 MiB | 212 MB | 4.4 s | 1 | 12 µs | 0.70 |
| 64 MiB | 55 MB | 1.0 s | 2 | 16 µs | 0.71 |
| 16 MiB | 12 MB | 0.22 s | 3 | 16 µs | 0.70 |
| 4 MiB (chosen) | 2.4 MB | 0.04 s | 3 | 16 µs | 0.71 |

So an old server wrote up to 0.8 catalog bytes per byte of log. Thirty segments are too few to include the rare compactions of the lower levels, which add about ten times
the new rows per level: 0.4 MB each. The price is a seek in up to two more levels, which are small enough to stay in the cache.

## Many writers and files

`BenchmarkLiveLog` with 9,000 files and writers at 2.1 GB/s for 5 s, where each segment has all of them. The store's CPU per blob includes 5.5 µs for tmpfs. Two alternating runs:

| Step | µs per blob |
| --- | --- |
| Before | 16.0, 16.3 |
| A base level of 4 MiB | 16.1, 16.1 |
| At most one flush in 2 s | 16.1, 15.7 |
| No rows for requests that the next 250 ms acknowledge | 11.9, 11.8 |

The first two gain nothing in this order: the catalog is small, and the memtable fills every half second. I nearly removed the limit on flushes for that. But with fewer rows and row blocks, it lowered
11.1, 14.3 and 14.0 µs to 9.1, 8.8 and 11.5, and with 512 files and 4 KiB blobs 2.9, 3.0 and 3.8 µs to 2.6, 2.5 and 3.1. Its cost is that a start scans the segments of the last 2 s, which lack a stamp.
In a chain with 6,000 TLS connections, Pebble now takes 2% of the servers' CPU.

The last step omits the rows from the index file too. Otherwise the archiver would write a tombstone for each row that was never inserted. A rebuilt index has all rows,
which is harmless: deleting a superset leaves none behind. Segments with under 1,024 writers are indexed as before.

## Tried on Pebble alone

150 segments of 18,000 rows, at 7.7 per second. The processes were short of CPU, so compactions merged more flushes than they would otherwise.

| Settings | µs per row |
| --- | --- |
| Before | 7.9 |
| A flush per 8 segments | 6.7 |
| With a base level of 8 MiB; and a level multiplier of 4; or 4 sublevels in level 0 | 6.9; 7.1; 6.1 |
| Instead without compression; with row blocks | 5.8; 5.8 |
| A memtable of 32 MiB; of 64 MiB | 5.9; 6.1 |
| 4 sublevels, 24 MiB, no compression and row blocks together | 3.9, with a 45% larger catalog and seeks of 32 µs |

Wrong guess: that the settings were the problem. Each row is rewritten 5 to 10 times at about 0.7 µs whatever they are, so only fewer rows help.

## Absent keys

With keyed appends, lookups took a quarter of the three servers' CPU. The head seeks twice in every level for each new key. Tables now have a Bloom filter of their keys.
A comparer with another name would have forced a rebuild of every catalog, so it only gets a `Split` function. A test opens one catalog alternately with and without filters.

The first version kept writing columnar tables in their old schema. It passed that test, but failed Pebble's own assertions, which the race detector enables: a schema must divide keys as the comparer does.
New tables therefore have row blocks, which earlier releases read too. Alternating runs of 12 to 15 s with blobs of 200 bytes and 256 writers:

| | Thousands/s | Servers' CPU per append, µs |
| --- | --- | --- |
| Without | 38.7, 34.2, 31.3 | 63, 71, 77 |
| The first version, which also had names in its filter | 44.2, 36.4, 36.9 | 53, 64, 63 |
| Without | 37.7, 50.7, 43.3 | 69, 48, 63 |
| With row blocks (chosen) | 43.5, 43.4, 46.5 | 50, 52, 56 |

So five of six pairs gained, by 9 to 28% of the CPU. A plain append took 30 µs. Small objects gained nothing, at 68 µs in one run each, so the filter has no names.
Row blocks also lowered the store's CPU with 9,000 files by 4 to 13%, and that of a cached lookup by 2 to 23%.
Tables with over 300,000 keys have none, because a lookup would read megabytes of filter whenever the cache lacks it.

## Not built

- Segments of 1 GiB for many files would quarter the rows. They would also quadruple the scan after a crash and the space for a repair.
- Keeping the rows of unpacked segments in RAM would spare the catalog their insertion and deletion, but only with archive disks.
