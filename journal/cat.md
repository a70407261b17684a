# One ordered stream from many chains

## Problem

A writer moves between chains, and listings of different chains happen at different times. One scan can therefore hold a
writer's blob n+1 and lack n. Gaps in the sequence prove nothing, because a client's other prefixes and failed appends
use sequences too.

## Options

- Sort one scan by (writer, sequence). Wrong for the reason above: `--follow` would emit n after n+1.
- Wait for gaps with a timeout. It delays every writer that has two prefixes, and is still wrong after a long stall.
- Scan twice (chosen). Blob n was acknowledged before n+1 was sent, so a scan that starts after n+1 was seen has n. A
  record is released one scan later, with all lower sequences of its writer. This needs no clock. The second scan lists
  only new ranges: `Cat` of one blob takes 5 ms.

Copies are dropped with a window of 131,072 to 262,144 identities. A fixed window alone would repeat a copy that appears
hours later when a provisional seal becomes final, so a record below the window causes a search of the earlier ranges.
Keys have no order and are all kept.

## Speed

On tmpfs, on a shared 32-core machine, 200,000 blobs of 4 KiB on one chain:

| Version | First blob | MB/s | Client CPU |
| --- | --- | --- | --- |
| `ReadTo` of the same file, for reference | | 1,070 to 1,150 | 0.5 s |
| Listing pages in JSON | 710 to 730 ms | 640 | 3.5 to 3.7 s |
| Listing pages in the binary record format (chosen) | 310 to 320 ms | 850 to 870 | 1.5 s |

JSON decoding was half of the client's CPU. Blobs of 8 MiB on 4 chains gave 2,400 MB/s.

The backlog is still listed and sorted before the first blob, so memory is linear in it. A streaming merge would need a
bound on how far a file's order can differ from a writer's, and a listing does not carry one.
