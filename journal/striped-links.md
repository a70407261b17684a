# Several connections between neighbors

[Lanes](lanes.md) have since replaced the stripes, and keep their figures for long links.

## Problem

On three machines, mixed appends ran at 0.85 to 1.2 times NATS. The first guess was the head's fixed batch sizes and depth. But the stream to the successor had
1 MB unsent, while the head was 70% idle. Plain TCP between two machines showed why:

| Sender, MB/s | 1 connection | 4 to 12 connections |
| --- | --- | --- |
| A slow machine | 43 | 81 to 88 |
| A typical one | 113 to 219 | 192 to 326 |

The tunnel has two paths between each pair of machines, and a connection uses one. Cloud networks and link aggregation limit single flows in the same way.
The congestion control made no difference: 44 MB/s with BBR and with CUBIC.

NATS spreads six streams over three leaders and many connections, and commits on two of three servers. So it also avoids a slow machine, which a chain cannot: three of the
six machines were up to four times slower than the others. With a slow head, b6cd9d4 ran at 0.23 to 0.47 times NATS.

## Decision

If a stream's handshake takes 0.5 ms or more, the sender opens 8 stripe streams. A batch above 16 KiB goes in pieces of up to 64 KiB, each on the stripe with the fewest
unacknowledged bytes. The stream along the chain announces each piece, so one task still reads the batches in order. The middle forwards each piece as it arrives, except the last.
Any broken stripe ends the whole stream, which resumes at a batch boundary. An earlier release refuses the stripes and gets whole batches.

Each stripe may have 192 KiB in flight, or more on a path of over 4 ms.

## What was tried

Three 4-core servers with TLS, 450 connections, runs of 3 or 4 s. Equal settings differ by up to a factor of two, because each new connection draws its path.
The commit "Add switches for stripes in rotation and without a limit" has the variants, rewritten on the final wire format.

| With a slow head, single runs | 4 KiB, thousands/s | Mixed, MB/s |
| --- | --- | --- |
| One connection | 6.9 to 11.5 | 33 to 39 |
| 4 stripes in rotation | 11.1 | 37 |
| 8 stripes in rotation, pieces of 128 KiB | 18.6 | 70 |
| 8 stripes by backlog, pieces of 128 KiB | 11.3, 12.8 | 54, 44 |
| The same with 64 KiB | 15.6, 11.5 | 63, 58 |
| 16 stripes by backlog | 13.7 | 56 |
| Batches of 96 KiB and a depth of 8 | 12.4, 11.7 | 37, 40 |

Rotation depends on luck: it runs at the pace of the path that drew more stripes. The runs do not show that the choice by backlog is faster on average. It was kept because it cannot be held to one path.

Stripes alone raised the rate but not the p99. Eight congestion windows overflowed the tunnel's queue, and a lost piece holds up every later one until it is resent.

| Typical machines, mixed, 3 alternating runs | MB/s | p99, ms | Slowest, ms | Bytes resent |
| --- | --- | --- | --- | --- |
| One connection | 56, 69, 64 | 291, 188, 284 | 393 | |
| 8 stripes without a limit | 97, 95, 69 | 340, 221, 360 | 624 | 4.5% |
| 128 KiB in flight on each | 117, 98, 81 | 85, 105, 153 | 384 | 0.7% |
| 192 KiB: **chosen** | 120, 111, 92 | 101, 86, 119 | 261 | 0.1% |
| 320 KiB | 111, 90, 83 | 103, 117, 161 | 339 | 0.1% |

Reno instead of the limit gave 66 MB/s and 294 ms in one run. Where the client's link was the limit, stripes changed nothing at 4 KiB: 15,900 against 15,700/s.

The slowest append of 1.9 s did not recur: the slowest in any of these runs took 0.9 s, and 1.1 s in [the final runs](missed-targets.md#separate-machines). Retransmission timeouts are the likely cause, but that is not proven.

Roofline: the slowest of the three links with many connections. Every byte crosses each of them once.

## Short writes on loopback

Splitting every frame into writes of 128 KiB, which lets a client see progress on a slow link, had also split batches. On tmpfs with 6 cores, that lowered 4 KiB appends from 37,200 to 32,400/s, beside
40,700 for b6cd9d4. Replication streams now write up to 2 MiB at once. On disk with 32 cores the difference is within the noise.
