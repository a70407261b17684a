# When the head closes a batch

## Problem

The first builder closed a batch whenever fewer than 3 were uncommitted, and at 1 MiB. One chain
did well with that. With 20 chains and 9,000 connections on one 32-core machine it gave 57,000
appends/s at 370 µs of server CPU each, while the reference pipeline gave 313,000.

A lone append showed why: one batch costs the three servers 800 µs of CPU on tmpfs and 1,600 µs on
disk, almost all of it system calls and thread wake-ups. With arrivals spread evenly, each chain
built batches of 2 or 3 records, and the servers took the cores that the clients needed.

All figures are single 2 to 3 s runs on a quiet 32-core VM; repeats differ by up to 30%. The prototypes
that had these settings as switches were not kept.

## What was tried

| Change, one chain, 4 KiB, 512 connections | tmpfs | disk |
| --- | --- | --- |
| Depth 1, 2, 3, 6 at 1 MiB | 75,000, 76,000, not run, 78,000/s | 65,000, 72,000, 65,000, 66,000/s |
| Batch size 64, 128, 256, 512 KiB (a host with CPU contention) | 36,000, 58,000, 70,000/s, not run | 65,000, 74,000, 47,000, 58,000/s |
| 256 KiB against 1 MiB, adjacent runs | | 62,000 against 49,000/s |

Wrong guess: that the pipeline depth set the throughput. It changes nothing, because 512 closed-loop
clients move as one or two convoys. A 1 MiB batch is stored and forwarded twice, so its transfers add
up; smaller batches overlap them, and the writer joins them into one sync anyway. 256 KiB was kept.
The evidence for it is weak: the noise was as large as the differences.

Rejected on paper: a fixed minimum interval between batches, or one in proportion to the last batch's
size. Either halves the throughput of 4 to 16 synchronous clients, for whom waiting brings no company.

## Decision

The head counts the distinct writers of the last 250 ms. While fewer than a quarter of them have a
write queued, the next batch waits until 3 ms after the previous one. One writer, or a few, never waits.

| 20 chains, 9,000 connections, tmpfs | appends/s | server CPU per append |
| --- | --- | --- |
| No wait | 56,000 to 59,000 | 361 to 378 µs |
| 3 ms | 123,000 (first run, cold memory), 194,000, 213,000 | 171, 95, 89 µs |
| 8 ms | 192,000 | 98 µs |

The "no wait" runs were on another VM whose memory was cold, so 123,000 is the fair comparison.
