# Lanes between neighbors

## Problem

With TLS one chain stopped at 700 MB/s whatever the blob size, with 19 of 32 cores idle. One task encrypted and sent every byte to the successor, and one
received, decrypted and verified it. [Stripes](striped-links.md) already sent on several connections, but only on long links, and one task read them in the announced order.

Roofline: a connection's reader needs about 0.85 ns per byte (the socket 0.2, AES-GCM 0.29, copies 0.2, CRC-64 0.13), so one carries at most 1.2 GB/s. Four carry more than the writer takes.

## Decision

Lanes replace the stripes. A piece states its batch's offset and its own position, so it needs no announcement, and each lane has its own reader.
The reader that completes a batch verifies it. Whichever reader completes the next batch of the log delivers all that are ready, so there is no further task, and no hand-over.

- A short link has 4 lanes and pieces of up to 512 KiB, so an ordinary batch is one piece. Below 200 MB/s, [now 300](link-cost.md), it uses only the first lane. A long link keeps the stripes' 8 connections, 64 KiB and limit in flight.
- A batch of up to 16 KiB stays on the stream along the chain, and is written by the task that accepts it. Offsets no longer wait behind batches.
- The middle member relays each piece as it arrives, except the one that completes its batch. So the tail still never has a batch that the middle has refused.
- The end of any lane ends the stream, which resumes at a batch boundary.
- The length of a link is now the kernel's least round trip. The request's own included the end of the TLS handshake.

`Conn` lost its partial frames and their deferred queue, because a piece is a whole frame.

| Option | Result |
| --- | --- |
| Keep the announcements, and read the stripes in parallel | Not built. Each piece wakes two readers, and the order on one connection decides nothing any more |
| Build batches per lane, as the prototype does | Not built. It needs an order between the lanes' files and offsets, and the builder was not the limit |
| Keep the stripes for a neighbor of 2f5e6884 | Not built. Each side refuses the other's kind of stream, and falls back to whole batches on one connection. On a long link that is slower until both are upgraded |
| Open the lanes only under load | Not built. They cost 4 handshakes per link and epoch, beside the running stream |

## Gain

Lanes alone, on a 32-core VM whose host was busy, with TLS on tmpfs. The quietest of three alternating rounds of 3 s is first, and the next in parentheses.

| | Before | Lanes |
| --- | --- | --- |
| 8 MiB blobs, MB/s | 711 (578) | 1,359 (1,031) |
| Mixed, 512 connections, appends/s | 39,400 (19,900) | 43,600 (21,500) |
| 4 KiB without TLS, appends/s | 90,500 (36,600) | 89,800 (40,100) |
| 355 mixed appends/s: CPU per append in µs, side by side on a shared machine | 926, 937, 880 | 972, 937, 926 |

So lanes help where bytes are the limit, and cost 3% at the average load. Small appends are [limited by latency](append-path.md).

Pieces of 128 KiB, or 8 lanes, changed nothing on a quiet machine: 148,000 and 164,000 against 153,000 and 158,000 appends/s of 4 KiB, and 220 and 224 against 221 and 216 of 8 MiB.

## Lanes hurt where the link is the limit

Wrong guess: that unused bandwidth is all that more connections change. Four lanes share a saturated link, so four batches arrive together, each four times as late,
and the next hop is idle meanwhile. These are 64 clients with mixed sizes, for 12 s, with each hop shaped by `htb`. The figures are for BBR; Reno's have the same order.

| | 100 Mbit/s: appends/s | p99, ms | 800 Mbit/s: appends/s | p99, ms |
| --- | --- | --- | --- | --- |
| Before lanes and persist marks | 626, 637, 698 | 276, 300, 285 | 3,950, 3,590, 3,660 | 50, 55, 54 |
| Always 4 lanes | 423, 466, 379 | 569, 419, 449 | 4,330, 4,180, 4,100 | 54, 57, 58 |
| The same with pieces of 64 KiB | 613 | 313 | 5,010 | 45 |
| One lane while the kernel's delivery rate is under 250 MB/s | 573 | 401 | 5,120 | 44 |
| One lane while the lanes carry under 200 MB/s: **chosen** | 827 | 251 | 4,780 | 43 |
| Always one lane | 845 | 259 | 5,300 | 38 |

The kernel's rate was no better at 100 Mbit/s, probably because a burst of two packets counts as a fast sample. The cost of the rule is that a lone large blob on an idle link gets one lane, as it did before.

## Congestion control

Reno instead of BBR, on the lanes, saved 5 to 8% of the servers' CPU for 8 MiB blobs on a quiet machine, and changed no rate. For every connection, it gave 5% more appends of 4 KiB. It was not adopted, since it matters only on a host whose operator has chosen BBR, and
on a congested link a loss-based lane would yield to readers that use BBR. [Later measurements](link-cost.md#congestion-control) reversed that.
