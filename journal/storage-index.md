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

## Capacity runs

Measurements of one server, and what they imply for 30 PB. They were taken at commit `32c85a8` on a 32-core AMD EPYC virtual machine with
one ext4 virtual disk. Other jobs loaded both, with a load average of 100 or more, so times vary between runs.

### One server with 10 and 100 million blobs

```sh
go test ./test/disk -run TestCapacity -v -timeout 20m -capacity-blobs 100000000   # needs 17 GB and strace
```

The test generates 16-byte blobs, a multiple of 1,000,000, in 1,000,000 files and 1,000 epochs, and runs a chain of three `chainstore server` processes on them, with a
limit of 4,096 descriptors and no scrubbing. It appends 100,000 blobs, kills the tail with `SIGKILL`, appends 20,000 or 500,000 more, drops the
tail's files from the page cache, and restarts it. The Go client then reads random blobs and lists files.

| Range of 6 restarts | 10 million | 100 million |
|---|---|---|
| From `exec` to the first answer | 192–488 ms, median 243 | 217–895 ms, median 257 |
| From `exec` to full membership, with 2 s of probation | 2.35–2.77 s, median 2.40 | 2.35–3.27 s, median 2.44 |
| Open descriptors | 313–327 | 311–329 |
| Read calls per blob: the first 100 blobs | 2.98–3.01 | 2.98–3.00 |
| Read calls per blob: the next 500 | 2.97–2.99 | 2.98–2.99 |
| A page of 1,000 files | 9.1–12.9 ms | 11.7–15.1 ms |

A returning server fetched exactly the bytes that it had missed in all 12 restarts. It copies them during its probation, which sets the time.

| Range of 3 restarts | Stored | Missed and fetched | To full membership | Peak resident memory |
|---|---|---|---|---|
| 10 million, 20,000 missed | 1.1–1.2 GB | 2.4–2.5 MB | 2.35–2.77 s | 133–138 MiB |
| 100 million, 20,000 missed | 11.2 GB | 2.3–2.5 MB | 2.35–3.27 s | 136–144 MiB |
| 10 million, 500,000 missed | 1.2–1.4 GB | 59–62 MB | 2.36–2.40 s | 170–227 MiB |
| 100 million, 500,000 missed | 11.3–11.4 GB | 58 MB | 2.37–2.51 s | 196–236 MiB |

A cold blob costs one read each of a catalog block, its index run and its data. The index blocks of up to 160 catalog tables are loaded in the
background. The counts are successful `pread64` and `preadv2` calls: they include hits in the page cache, and exclude the filesystem's reads of
directories and inodes, and the non-blocking attempt that precedes an uncached read.
They start once the catalog's compaction of the new rows has ended, because its sequential reads raise the average to as much as 17. A catalog
far larger than its 64 MiB cache costs up to one read per level, and more for a table that is not open.

### Size of the index

```sh
go test ./internal/storage -run TestCapacity -v -timeout 20m -capacity-blobs 100000000   # the store alone, with the same blobs
```

| One run | 10 million | 100 million |
|---|---|---|
| Peak resident memory while filling 4 logs at once | 409 MiB | 377 MiB |
| Index files, per blob | 71.5 bytes | 49.6 bytes |
| Catalog, per blob | 9.7 bytes | 1.0 bytes |
| Start with the catalog deleted | 10.6 s | 18.8 s |

The two sizes give 47 index bytes per blob, plus 243 index bytes and 97 catalog bytes for each file that a segment touches.

### Speed of the store

```sh
go test ./internal/storage -run '^$' -bench . -cpu 8 -count 2
```

| Operation | Range of 2 runs |
|---|---|
| Indexing in RAM | 273–296 ns per record |
| Lookup and read of a cached blob on 8 cores, open segment | 302,000–371,000 per second |
| The same through the catalog | 154,000–197,000 per second |
| Building, writing and syncing one batch at a time: 1,000 blobs of 16 bytes | 555,000–635,000 blobs per second |
| The same with 256 blobs of 4 KiB | 455–523 MB/s |
| The same with one blob of 8 MiB | 819–983 MB/s |
| Verifying a segment | 592–704 MB/s |
| Rewriting a segment from the same disk | 285–318 MB/s |
| Rewriting a lost segment from a copy in RAM, without a network | 441–524 MB/s |

### Plan for 30 PB

These figures are extrapolated, not measured. With 20 chains of 3 servers, each server holds 1.5 PB on 80 disks of about 19 TB: 115 billion
blobs of 13 KB in 5.6 million segments. Each chain serves 450 instruments, so a segment has about 20,600 blobs of 450 files.

| Per server | Arithmetic | Result |
|---|---|---|
| Index files | 115 billion × 47 bytes + 5.6 million × 450 × 243 bytes | 6.0 TB, 0.4% of the data |
| Catalog | 5.6 million × 450 × 97 bytes | 244 GB, on one disk |
| Memory for caches and open segments | Independent of the archive | About 200 MiB |
| Memory for the table of extents | 5.6 million × 120 bytes | 0.7 GB, and up to twice that with garbage collection |
| Catalog rows read at start-up | One per segment | 5.6 million; expect seconds |
| Repair of one lost disk | 19 TB at 300 MB/s, or at 100 MB/s | 18 hours, or 53 hours |
| Repair of a whole server | 1.5 PB at 1 GB/s | 17 days |
| Rebuild of the catalog | 6.0 TB of index at 264 MB/s, plus 2.5 billion file entries at 94,000 per second | Up to 14 hours |
| One scrub in 30 days | 1.5 PB / 30 days | 580 MB/s, or 7 MB/s per disk |

With a disk failing somewhere in the fleet every 5 days and 18 hours per repair, some chain has two copies of one disk's data 15% of the time.

A server that starts without its catalog rebuilds it before it serves. One that loses the catalog while running keeps taking writes, and cannot
answer lookups of closed segments from its own index until the rebuild ends.

Blobs of 4 KiB triple the index per byte stored. Objects, reservations, positioned writes and idempotency keys each add one catalog row. A key of a full chain adds two rows there, and one beside its blob.
