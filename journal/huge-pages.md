# Batches in huge pages

## Problem

Each member's writer was 85 to 97% busy, and took about 1.4 ms for 530 KB. A bare loop of direct writes and syncs, three at once on
the same disk, took 0.84 ms for 640 KiB. The loop's buffer was freshly mapped, so its pages were adjacent in physical memory; a pooled
heap buffer's are not.

| Three writers, 640 KiB with a sync, on a busy machine | µs, 3 alternating runs |
| --- | --- |
| Pages in shuffled order | 2,145, 2,155, 2,156 |
| A fresh mapping | 1,979, 1,831, 1,607 |
| Huge pages | 1,846, 1,548, 1,476 |

## Attempts

Medians and ranges of 3 alternating 2 s runs on an idle VM, one chain on disk, 512 connections. The prototypes were not kept.

1. `MADV_HUGEPAGE` around each large heap buffer showed no gain in single runs, and the idea was dropped. **That conclusion was wrong.**
   Probably the advice did nothing, because the heap reuses pages that are already mapped as small ones.
2. Every buffer of 4 KiB or more cut from 8 MiB heap slabs, with `MADV_DONTNEED` to force huge pages. Mixed rose from 39,800/s
   (39,500–43,100) to 46,100 (45,100–47,300). But peak memory rose from 224 to 273 MiB, tmpfs fell from 65,000 to 62,400/s, and one
   long-lived small buffer can pin a slab.
3. **One fixed 48 MiB region outside the heap, for batches only**, handed out lowest address first, with the pools as a fallback.

| Attempt 3 | Without | With |
| --- | --- | --- |
| Mixed, thousands/s | 45.6 (43.1–51.0) | 53.6 (50.2–55.0) |
| 4 KiB, thousands/s; "without" also lacks two changes that do not affect this case | 82.7 (73.8–84.1) | 86.3 (75.2–91.9) |
| Open loop, small p99 and p99.9 | 18.5 and 32.1 ms | 11.7 and 19.4 ms |
| Peak memory in the open loop | 213 MiB | 165 MiB |

The 4 KiB gain is within the noise. Memory falls because batches no longer fill a pool for each size class. A host with transparent
huge pages set to `never` was not measured; it gets small pages in the same region.
