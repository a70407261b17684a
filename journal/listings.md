# Listings from the catalog

"Shared" is three cores of a machine with a load average above 100. Hard-disk figures come from the emulator, which is a model.

## Problem

A listing found each name in the catalog, and then read that object's run for its size, time and SHA-256. With one object per pack, 1,000 names took 9.1 s on a cold hard disk.
Among 2 million objects a name cost 20 µs, in two seeks through every level of the catalog and one read. `ls --since` listed everything, and the client dropped the rest.

## The limit

A listing returns a SHA-256, a CRC-64 and a time, of which about 45 bytes do not compress. The old row took 23 bytes after compression. So any design that
reads nothing else about triples the catalog's bytes per object. The cost that can be avoided is a second row: [each row](catalog-cost.md) is rewritten 5 to 10 times.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| Where the description is | The rows of index files and packs; a table of its own; the catalog's copy of the row | The last. Packs must be equal on the servers of two releases, and a table repeats each name. An earlier prototype with its own time index took 4 times the bytes and 50% more CPU per put |
| Its source | The catalog; the runs | A segment's index file, which is in RAM when its rows are inserted. A new pack takes those of its segments, which the archiver reads anyway to delete their rows |
| Old catalogs, rebuilds and packs from peers | Before serving; when a listing reads the run; a background task | The task, latest extent first, in the scrubber's class. A listing that writes would race with the archiver's deletions |
| The time index | A row per object; the times of each catalog block; the times of each extent, and the extents of each block | The last. It adds 16 bytes per extent and about 12 per block, and no row |
| Who filters | The server; both | Both. The server may return more, so an old server, an old row and an exhausted budget need no special case |

The time is the uploader's, so it has no order in the log. One wrong clock only widens its own extent. A segment has at most 131,072 records, and a pack about 110,000 objects.
A listing by time therefore scans the rows of the extents that overlap its range, and their neighbors in a block. Names in RAM keep their times in the sorted array.

A filter can hide the record that supersedes a listed one, also on another chain ([late-1](bugs/late-1.md)). Only a record in a range that was ever waived can be superseded.
So a server confirms that a page has no such record and no unreadable one. Without that confirmation, the client goes on without the filter.
The flag is positive because a server of 2f5e6884 ignores the filter, and could return the superseded record while a new one hides the other.

An earlier release refuses the new flag of an extent's row and rebuilds its catalog. It also fails to decode a described row, so it cannot misread one.

## Results

Shared, against the parent commit. The first three rows are from one chain with TLS and 2 million objects of 64 bytes, in three pairs of runs.
The last four are from `BenchmarkObjects`, one store with a million objects, in three pairs with and three without an archive disk.

| | Before | After |
| --- | --- | --- |
| The servers' CPU per listed name, µs | 14.3, 12.5, 14.7 | 2.5, 2.7, 2.2 |
| The client's, µs | 0.9 | 0.6 to 0.75 |
| The three servers' CPU per put, µs | 63, 61, 63 | **76, 65, 68** |
| 1,000 names from 1,000 packs on a cold hard disk, one run | 9.1 s, measured earlier | 4 ms |
| Catalog bytes per object | 23 | **70** |
| CPU to list the latest 100 objects, which are in RAM | 9 to 11 s, a whole listing | 0.4 to 0.5 ms |
| The latest 100,000 | The same | 90 to 200 ms |
| 100 from the middle | The same | **190 to 230 ms** |

In a profile, half of a put's added cost is the head's lookup of the new name, whose blocks miss the cache more often. The rest is the insertion and the compactions, about 1 µs each per server.
The last row scans a whole extent at 1.5 µs per row. With one random name per directory it took 600 ms, because every block then has a row of that extent.

## Not built

- A Bloom filter of names would save the head most of that lookup. By arithmetic, the filters of 50 million names exceed the cache, and a miss would read 300 KB instead of 4.
- Times for parts of an extent. A pack's keys do not show the order of arrival, so they would help only segments.
- A listing by time of one directory level still transfers every selected object below it.

## Wrong guesses

- **Pebble can keep the lowest and highest time of each block.** It passes no values to a block property collector. A time in the key would have to be known to delete the row.
  The key already has the extent, which also makes a deletion as visible as its row.
- **An extent has room for two times.** 16 more bytes moved it into the next size class, and a full server over its 64 MiB. A set that is nearly always empty became a pointer.

## What changed for R8

A listing used to find a damaged index by reading it. It now shows the object's true description until a read or the scrubber finds that damage, as it always did for damaged content.
