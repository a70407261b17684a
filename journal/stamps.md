# Measuring a file before trusting or deleting it

## Problem

The catalog's row of an extent had a flag, `isWholeFile`: "the file has no other bytes". Truncation, deletion, recycling and recovery relied on it.
An operator who restores a file makes it false, and nothing noticed. Three fixes ([seed-11](bugs/seed-11.md), [restore-1](bugs/restore-1.md), [trim-1](bugs/trim-1.md))
each added a guess about which files to suspect, and each left a bug: [backup-1](bugs/backup-1.md), [backup-3](bugs/backup-3.md) and [trim-2](bugs/trim-2.md).

## Design

| Question | Answered by | When |
| --- | --- | --- |
| May this file be deleted or reused? | Its size, in `removeSegment` | At the deletion, under the lock of the replacing extent |
| May it be truncated? | Its writer, or a valid footer | At the trim |
| Does it hold batches that no extent covers? | Its size, for every segment of an incomplete log | In recovery, and at the start of `verify` |
| Are its cataloged batches still there? | Its stamp: size, inode and change time. Another stamp means a scan | In the file check, in the background |

The flag is gone, with `hasLaterBatch`, `mayBeOlderVersion`, `trimOlderVersion`, `trimBeforeOverwrite`, `clearWholeFile` and recovery's selection of suspects.
What remains in RAM, `fileEnd`, is only what this process has written or measured, and no deletion uses it.

## Options

| Option | Result |
| --- | --- |
| Scan every segment at each start | It fixed backup-1 in a prototype. A server without archive disks would read all its data after each crash |
| Length and a digest of the content | backup-1's file has the right length, and checking a digest is that scan |
| Modification time | `cp -a`, `rsync -a` and `tar` restore it |
| Not heard for a seal until the log's segments are scanned | Rejected. After a copy or a catalog rebuild on all members, keyed appends would wait for a read of the whole open log, against P5. A seal already reads back every byte above the watermark. It lacks only the later batches of a restored file, and the size reveals those, so recovery measures and adopts them before the server answers |
| Renew the stamp after a repair in place | Rejected. It would validate a restored file unread. The next start scans that one file |
| Stamps for segments only | An interrupted `rsync --preallocate --inplace` of a pack has the right length too, so packs have stamps |
| Scan a pack that has no stamp | Rejected. A catalog rebuild, or a crash during one, would read the whole archive. Such a pack is stamped unread if it has the length that its header states |
| Stamp all segments unread at the upgrade | Every existing backup has a catalog without stamps, so backup-1 would stay for them. The upgrade scans up to 64 GiB, far more than a server with archive disks normally has in segments. Above that it trusts the length and logs a warning |
| The three fields in RAM | 72 MB for the extents of a full server, above the limit of 64 MiB. A CRC-64 of them fits into former padding |
| A flag in the extent row | 2f5e6884 rejects unknown flags. It rejects the new table too, and then rebuilds its catalog |

## Measurements

On 3 cores of a machine that other jobs saturated, on tmpfs, alternating with the commit before the change.

| What | Before | After |
| --- | --- | --- |
| Recovery of an open log with 20,000 segments, which are 5 TB at the default size; 3 runs | 0.37 to 0.48 s | 0.48 to 0.65 s |
| The same until the files are checked | 0.67 to 0.83 s | 0.86 to 0.99 s |
| `BenchmarkWrite` of 256 blobs of 4 KiB; 8 runs | 838 to 1,246 µs | 836 to 1,102 µs |
| Seeds of `TestReplacedSegments` that fail, of 1,000 | 19 | 0 |

The first three pairs of `BenchmarkWrite` were each 6 to 8% slower after the change. Five more in alternating order were all equal or faster, so that was noise.
A write makes no new call. The task that indexes a closed segment adds one `open` and `fstat`, and so does its deletion.
Recovery with cold inodes on a hard disk was not measured.

With real processes under load, a rolling upgrade from 2f5e6884 scanned each disk once, and a SIGKILL of each server then caused no scan.
A rolling downgrade rebuilt each catalog. All sampled blobs were intact.

## Limits

- A hard log disk defers its catalog's flush to the next pack. After a crash, the segments since then have no stamps and are scanned: about 4 GiB.
- A power loss can revert the change time of a segment that was closed just before, which costs one scan.
- A snapshot of the device keeps the stamps. One that has the catalog too is consistent with it, like a crash.
- `chown -R`, a relabeling, or a filesystem without stable inode numbers changes every stamp.
