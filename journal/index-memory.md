# Indexes and scans within the memory limit

## Problem

A server with its minimum of 256 MiB was killed by 140,000 distinct names of 1,000 bytes, and when the scrubbers of 80 disks started.
Heap profiles and reading found seven structures that were bounded by a count, or by nothing:

| Structure | Bound before | Worst case | Bound now |
| --- | --- | --- | --- |
| An open segment's index | 131,072 records | 320 MB, twice that while it is encoded | 16 to 64 MiB |
| All indexes that wait for the catalog | 6 of those | 1.9 GB | 32 to 384 MiB |
| A scan in recovery | The whole file | As above | One index at a time, under the same backlog |
| The head's table of files | 65,536 prefixes | 140 MB | 4 to 64 MiB |
| The recent records for subscribers | 65,536 entries | 80 MB, and more with attributes | 4 to 20 MiB |
| A pack's builder and its installation | An estimate without names | Over 1 GB, by arithmetic | 32 MiB of names and attributes in rows |
| Scrubbing, file checks and the summaries in recovery | One per disk | 80 × 16 MiB | An eighth of the limit |

The first guess was that the indexes were all of it. With only those fixed, the head was still killed in 2 of 2 runs, by its table of files.

## Segments

The estimate counts a queued record as if it had a new run and writer, and returns the difference when the record is indexed. An estimate without
that correction is simpler, but would end the segments of ordinary appends after 30,000 records at the minimum. A fixed 16 MiB would halve the
segments of small objects on large servers, and waste half of each spare file. Neither was built.

## Packs

A pack replaces the rows of its segments in one atomic batch. Shorter segments make that batch larger, because each repeats the names that it touches.

| Option | Verdict |
| --- | --- |
| Delete the old rows in later batches | Not built. Every lookup would have to skip rows without an extent, and v0.6 would not |
| Sort the batch in a temporary file, and ingest it as a table | Not built. An ingestion waits for flushes, and no disk error may block a call of the catalog |
| End a pack by the server's own segments or memory | Not built. Members would have different packs |
| End a pack by an estimate that assumes the shortest segments | Chosen |

The limit is so high that packs of 9,000 instruments, or of small objects, with names of 60 bytes end where those of v0.6 do. With longer names,
a member of v0.6 and a new one can write different packs during an upgrade, as with different values of `--pack-size`.
The installation also keeps only the rows of each index file, and allocates its batch once instead of doubling it.

The estimate assumes `--segment-size` 256 MiB or more. A server whose limit is lowered still reads the larger index files that it has, and those of
v0.6 can have 280 MB. Recovery divides only a segment without an index file.

## Scans

Scans wait in one queue for their bytes. A scan of a hung disk stops counting after 2 s, so that it blocks no other disk.
Smaller reads instead of a queue need no waiting, but 80 hard disks would seek for each 200 KB. A timeout on the wait would release all scans at once.

## Results

One chain on a shared machine, 3 cores, single runs. The figure is the highest anonymous memory of the three servers, in MiB. No server was killed.

| Load, with 256 MiB per server | Peak |
| --- | --- |
| 28,000 and 280,000 appends of 4 KiB to distinct names of 1,000 bytes | 145 and 152 |
| 20,000 and 200,000 small objects with such names, archived | 153 and 224 |
| 300,000 small appends to 3,000 such names, archived | 200 |
| 1,500,000 small appends to 9,000 short names, archived | 150 |
| 400,000 keyed appends to those, archived | 175 |
| 500,000 keyed appends to distinct short names, 2,000 at once | 234 |
