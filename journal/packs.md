# Packs and the archiver

A log interleaves 450 files, so reading one from a hard disk costs a seek per 13 KB blob, and a hard disk that takes the live
log spends its time on syncs ([baseline](hard-disk-baseline.md)). Committed data therefore moves to archive disks, sorted by file.
Figures marked *computed* use the emulator's model, 200 MB/s and 8 ms per seek. Those options were not built.

## Boundaries

| Option | Cost |
| --- | --- |
| A fixed rule, so that members have identical packs (chosen) | A window with a gap or damage waits for repair. A segment that ignores the boundaries is split. `--pack-size` must agree within a chain |
| Each server packs what it has | No waiting. But a transfer must unsort and sort: 16 MiB of log touches 450 runs twice, which is 7 s or 2.3 MB/s (computed), against a sequential copy. One damaged block needs its batches |

The slow path exists anyway, for old peers, seals and retries: opened by log offset, a pack reads like a segment. That one adapter
let recovery, restores and the proof of loss count packs without a second implementation.

A rule of bytes alone does not bound memory: 4 GiB of 1-byte blobs are 40 million records. A pack also ends at an estimated 64 MiB of
index. A full builder measured 72 MB for 1,198,400 appends, 52 MB for 310,300 keyed appends and 44 MB for 116,400 objects.

## Finding a blob in one seek

| Option | Random read | Listing and then reading a file, as `cat` does |
| --- | --- | --- |
| An index at the start of each run, with the blobs' checksums | 2 seeks | 2 seeks per run |
| Index entries between the payloads, every 256 KiB | 1 seek, with a table of groups in each catalog row | The listing reads all the data, so `cat` reads it twice |
| An index at the start of each run, and a checksum inside each 4 KiB block (chosen) | 1 seek | 2 seeks per run |

The first guess was the second option. But the appends of a run are contiguous, so the catalog row gives the position of any
byte. The index was needed only for the checksum, and inline block checksums remove that need for 0.2% of space and one copy.
They also make scrubbing and block repair independent of the content.

A run has at most 4,096 records, so that one lookup reads at most about 200 KB. A file thus has one row per pack, plus one per 4,096 blobs.

## Reproducing batches

Storing each batch's metadata verbatim beside the index would cost about 140 bytes per record, 1.1% of the mixed profile (computed).
The batch table stores only what the index lacks. Archive disks were written 1.004 bytes per payload byte. A reproduced batch must
match its stored checksum, and the builder refuses a batch that it could not reproduce.

## Sorting 4 GiB in bounded memory

Writing a pack and reading it back takes both halves of an archive disk's time, so 380 MB/s on four disks leaves nothing for a third pass.

| Option | Computed |
| --- | --- |
| Read in order, and scatter 128 MiB at a time to the final positions | 290 KB per seek: 30 MB/s per disk |
| External merge sort | Two more passes over a log disk or the archive |
| Gather in the pack's order, from the device | Fine on SSD; 1.7 MB/s from a hard disk |
| One sequential pass, then gather from the page cache (chosen) | No further pass, if the cache holds the window |

The price is page cache, which is not the server's own memory. With a hard log disk and less cache than about three packs, the gather
degrades to the third row. A smaller `--pack-size` avoids that. Encoding alone runs at 1.4 GB/s for 4 KiB blobs.

## Backpressure

Space returns a pack at a time, up to 44 s apart. Three designs were rejected on paper. A member that waits for space looks hung and is
removed. Refusing appends at a threshold stops the chain until the next pack. A limit of free space over a fixed 10 s throttles
7,500 appends/s on a log disk that is large enough. Each member now reports its free space divided by the time until its next job
ends, plus 2 s, and the head keeps to the lowest. Repair yields the last quarter of the log space.

If nothing can be packed, because the window is damaged or larger than the log disk, segments move to an archive disk as they are.

A byte stays on the log disk while its window fills and its pack is written and read back. Saturating N archive disks therefore needs about
N + 3 packs of log space. With 512 MiB packs on a 4 GiB log disk, the archive disks were 78% busy, at 300 MB/s.

## Keeping the archiver ahead of appends

At 100 MB/s a pack of 4 GiB fills in 43 s, and one disk writes it and reads it back in 43 s. The log then peaks at 2.3 packs. A job that shared its disk with
scans or repair got about half of it, and a log of three packs filled. That, and not the disks' queues, was the cause of append latencies of seconds.

| Change | Reason |
| --- | --- |
| A job gets 70% of its disk while the log disks have room for under three packs | A fixed larger share would slow reads on servers that have time |
| Two chunks of a job are outstanding | With one, the scheduler gave every other turn away, whatever the share |
| A job avoids the disks that repair uses, and repair those of the jobs | Either would otherwise get a tenth of its disk |
| Repair writes one chunk a second while the log is half full and a job runs | It had left appends 2 GiB, which allows 47 MB/s during a job. Stopping it could starve it, because at peak load a job always runs |

## What stays out of packs

| Case | Choice | Rejected |
| --- | --- | --- |
| A range was declared lost | Its segment moves to an archive disk whole, and packs end on either side | Splitting at the lost batch. Only the old index knows that batch's records, and an index cannot be filtered |
| The catalog refuses a verified pack | The next attempt reads that file back and installs it. Reclamation is kept from it meanwhile | Deleting it, since it may have become the only intact copy. Retrying within the job, which would hide a full log disk |
| No archive disk works | Packs go to the log disks if all of them fit in half of that space, and move back later | Copying as many as fit, which halves the time until `no_space` and completes nothing |

The archiver used to examine every log 10 times a second. It now keeps a set of the logs whose extents have changed, and polls only while data waits for a commit, a disk or a
repair. Otherwise it wakes every 5 s.

## Reading a pack by log offset

A repeated key made each member reproduce the record's whole batch, at two seeks per run. The request now names the payload, and a member reads 5 places: the header, the
directory, the batch table, the run's index and the payload. If one is invalid, or the member is older, the whole batch is verified as before.

Repair of a server without packs reads batches in order, so each run is needed again soon. Loading 1 MiB ahead in each run raises the computed rate from 2 to about
75 MB/s, with a page cache of 450 MB. A test counts the requests; the rate was not measured. Reading whole runs ahead would make the first chunk outlast every timeout.

## A hard disk for the log

Each step is one run of 7,500 offered appends/s on a busy machine, for 15 to 30 s.

| Step | Appends/s | Finding |
| --- | --- | --- |
| Segments written through the page cache | 3,786 | The archiver does not read the log disk, which has no time for it. But a sync took at most 4 MiB |
| Groups sized by the fastest sync of the epoch | 3,713 | Wrong: the first syncs were fast, and the size never grew |
| Also more than one large batch per round trip | 3,985 | Hidden by the same mistake |
| Groups sized by the fastest recent sync | 4,117, 6,154, 4,960 | The disk idled while 16 MiB were copied to the cache: 200 ms per group, against 123 ms with direct writes |
| Write-back starts during the copy | 7,189 | 123 ms per group, 130 MB/s |

Roofline: a sync that extends a file costs 37 ms, so 100 MB/s needs a cycle of 74 ms with the disk always busy. An append waits
one to two cycles, which puts p99 at 148 ms before any index, new segment or catalog flush. The target of 150 ms needs syncs over written
blocks, at 10 ms: a pool of prewritten segments that are reused in place. [That was built later](log-reuse.md).

## Results

See [the results on hard disks](hard-disk-results.md). The extents of 1.5 PB, 349,000 packs, take 50 MB of heap.

## What the fault tests found

- A report counted extents that it had passed over while their disk was missing, if the disk returned meanwhile. Segments had the same race.
- A lookup failed on an invalid block whose run was intact, and verification by batches did not see damage to an index's own fields.
- A moved segment's end passed for a pack boundary, so members got different packs.
- Damage beyond a final length is never repaired, and kept its window unpacked forever.
