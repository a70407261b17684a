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

## Delays from the measured commit latency

That interval, and the depth of 3, were the same for tmpfs and for a hard disk. Two things were wrong with them:

- At 355 appends/s per chain, most appends arrived over 3 ms after the previous batch and got their own. A batch costs about 1,100 µs and an append 100.
  A wait that starts with the first write collects 1 + rate × wait, which is more for the same worst delay.
- With a slow sync, a fourth batch waited for a commit. It then arrived just after the next sync had started, and waited for that too.

The head already measures the commit latency of small batches, which is a sync and the round trip. Now the first write waits for 3 times that, at most 5 ms, and only if half a write or more is
expected meanwhile. A quarter of the writers, or a full batch, still ends the wait. Beyond the depth, a batch starts every eighth of the latency while commits are on time.

The variants are switches of the commit "Add switches for a ring of reads and for measured batch delays". Medians and ranges of 3 alternating runs on a quiet VM:

| | Fixed | 2 times the latency | 3 times: **chosen** |
| --- | --- | --- | --- |
| 20 chains at 7,100 mixed appends/s, CPU per append in µs | 843 (828–843) | 725 (709–730) | 664 (659–686) |
| Its p50 in ms | 5.2 (4.8–9.4) | 6.5 (6.1–6.9) | 7.0 (5.9–7.1) |
| Its p99 in ms, in 3 s with 2,000 connections | 66 (42–84) | 47 (45–54) | 54 (40–61) |
| One chain, 4 KiB on disk, thousands/s | 80.8 (77.3–82.3) | | 83.2 (81.0–84.9) |
| One chain, mixed on tmpfs, thousands/s | 75.7 (74.8–76.5) | | 75.2 (73.3–77.7) |

So it saves 21% of the CPU at the average load for up to 2 ms at the median, and changes nothing at saturation. Roofline: 100 + 1,100 / (1 + rate × wait) µs, which is
500 at 5 ms if every batch waits that long. The measured 664 includes the servers' idle work.

With 10 ms added to each sync, in single runs on a shared machine:

| | Fixed depth | Paced |
| --- | --- | --- |
| 16 clients, 4 KiB | 541/s, p50 32 ms | 709/s, p50 22 ms |
| 1,500 mixed appends/s | p50 27 ms, 420 µs of CPU | p50 24 ms, 600 µs |

The roofline there is 1.5 to 2 syncs per append.

The batch size stays fixed, because no measurement asked for another. 128 KiB gave 72.8 (72.1–74.3) thousand mixed appends/s on tmpfs. On 2 ms links, 96 or 128 KiB with a depth of 8 or 12 were within the noise, since
[the connection was the limit](striped-links.md).
