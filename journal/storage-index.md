# Index, catalog and repair of the store

## Problem

A server holds 100 billion blobs, so neither RAM nor the catalog can have an entry per blob, and start-up cannot scan. Logs are never truncated,
so the index also has records that a seal hides, and those may overlap visible ones. A repair must not invalidate the catalog.

## Decision

- The catalog has one row per run (up to 128 contiguous appends of a file), keyed by the run's end. Any other record is its own run. Visible runs
  then never overlap, so a lookup is one seek and stops at the first wholly visible run that reaches the end of the range.
- An index is a pure function of the log's bytes, and a row names it by log range, not by file. A repair writes a new segment and an identical
  index, and changes one catalog row.
- An index file ends with its own catalog rows, so a rebuild copies rows and never reads a log.
- The index in RAM keeps runs in their encoded form. One search routine serves RAM and the catalog, and merges their pages.
- The table of extents is in RAM: about 120 bytes per 256 MiB.

Only this design was built. docs/capacity.md has its figures. These alternatives were rejected by arithmetic:

| Alternative | Why not |
|---|---|
| One row per blob | About 46 times the rows at the expected load |
| One row per file and segment, with a sorted index | Hidden records and positioned writes make rows overlap, and a large file needs a second read to search the index |
| Fixed-width records for binary search | About 84 bytes per blob instead of 47. Length-prefixed bodies make a scan of 128 records cheap |
| Extents only in the catalog | One more catalog read for each cold read, and `State` could not be answered from RAM. It would save 0.7 GB at 1.5 PB |
| Patching a damaged batch in place | It rewrites sectors of a file that holds valid data, possibly after a failed sync |

## Wrong guesses

- Recovery first handled one file at a time, and kept a batch with a bad payload if it lay below a watermark. A torn tail is later written again
  in a new file, and the watermark then passes it. On the next restart the torn copy hid the valid one. Now intact batches of all files come first.
- The scan rounded a file's size up to 4,096 bytes. A torn file that lacked only zero padding passed verification, and the first raw read then hit
  the end of the file and marked the extent damaged. The size is now rounded down.
- A read error in recovery marked the disk as unread for the life of the process. That is safe, but seals then stayed provisional for good. The
  simulation found it. The disk is now read again in the background.
- A hung disk was detected with the clock, so a paused process could fail a healthy disk and rebuild its catalog. It now counts monitor ticks.
- A sync during recovery does not make the bytes of an earlier failed sync durable, although buffered reads return them. The scan uses direct reads.

## Later measurements

- A cold read first took 4.4 read calls after a restart, because each catalog table had to be opened and had a two-level index. Single-level
  indexes, loaded in the background, give 3.0 on a real server. A trace that overlaps a compaction shows up to 17. A catalog that is far larger
  than its cache will need one read per level. Bloom filters on the file name were not tried.
- A restore first read, verified and wrote in turn. It now writes one part while it obtains the next. In two alternating runs on a loaded disk,
  a restore from a copy in RAM went from 304 and 456 to 577 and 663 MB/s. A rewrite from the same disk did not improve: 509 and 422 before,
  488 and 285 after. Fetching does not overlap verification, because the next range starts where the last whole batch ends.
