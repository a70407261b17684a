# The cost of the links

## Problem

With links of 250 MB/s, one chain took 213 MB/s of mixed appends, and NATS 240. The guess was padding and headers. It was wrong: **the head's outgoing link was idle for a tenth of the time.**

`benchmarks/capped-links.sh` repeats the case: `tbf` in both directions of each server, a queue of 20 ms, an MTU of 9,000, TLS, tmpfs and 512 clients. The host's congestion control was BBR.
"Quiet" figures are from a 32-core EPYC VM that did nothing else. "Shared" ones are from 4 cores of a busy Xeon, where `bench --bare` fills such a link.

## Result

The target of 240 MB/s is **missed**. These are alternating runs against the parent of these changes.

| Case | Before | After |
| --- | --- | --- |
| Mixed sizes on links of 250 MB/s, quiet, MB/s | 201, 210, 191 | 223, 216, 211 |
| Its p99, ms | 62, 58, 75 | 50, 51, 53 |
| The same, shared, with `bench --bare`, MB/s | 213, 212, 212 | 230, 230, 228 |
| Quiet, loopback, 8 MiB with TLS: MB/s; CPU per append in ms | 1,885, 1,947, 1,508; 81, 80, 73 | 1,941, 1,866, 1,729; 72, 73, 72 |
| Mixed with TLS: thousands/s; µs | 91, 91, 62; 166, 168, 178 | 95, 81, 82; 157, 165, 168 |
| 4 KiB on disk, thousands/s | 91, 86, 73 | 95, 87, 77 |
| One client on disk, p50 in ms | 1.31, 1.33, 1.60 | 1.20, 1.38, 1.50 |

The quiet runs took 2 to 5 s. The host withheld 10 to 36 s of CPU time in the third round, and in the second round's "after", so only the first round compares directly. Device bytes did not change.
Why the quiet machine stays below the shared one is not known. Its rates are those of the model below with a long queue for receipts.

In an earlier quiet series NATS had 240 MB/s, 232 with an MTU of 1,500, and 219 at 4 KiB, where the chain had 217 with BBR and 222 with Reno. Those are single runs.

## Every byte on the head's outgoing link

| Share of 250 MB/s | Mixed, before | Mixed, after | How it is known |
| --- | --- | --- | --- |
| Payload | 85% | 92% | `bench`, shared |
| Idle | 11% | 5.5% | The queue's counters |
| Receipts, and acknowledgments to the clients | 1.2% | 1.3% | The head's outgoing bytes less the middle's incoming ones |
| TCP, IP and Ethernet headers of the lanes | 0.7% | 0.8% | 66 bytes per packet |
| Records' metadata | about 0.7% | about 0.7% | About 100 bytes per append, from the format |
| Padding | about 0.7% | 0 | Half a block per batch |
| TLS, frames and offsets | 0.2% | 0.2% | 22 bytes per record of 16 KiB, 32 per piece |

So a link that is never idle allows **242 MB/s**, and an MTU of 1,500 about 232. NATS is limited by its incoming links, which carry no receipts. Shorter metadata on the wire would gain 0.4%, and was not built.

## Why the link was idle

1. **BBR.** The lane had 3 MB unsent while the link's queue was empty. Its acknowledgments wait behind the clients' requests in the head's incoming queue, so its round trip was 2 to 10 ms.
   BBR sizes its window by the least round trip, which was 7 µs.
2. **Four lanes.** A rate of 210 MB/s is just above the [threshold of 200](lanes.md#lanes-hurt-where-the-link-is-the-limit), so the link kept changing to four lanes, whose batches all arrive late.
3. **An append passes each of the head's queues twice.** It enters as a request, and again as a watermark. It leaves as a batch, and again as a receipt. On the second pass it holds a client but has no bytes,
   so the backlog swings between the two queues, and each runs empty in turn. Samples every 2 ms showed up to 5 MB in one beside none in the other.

A queueing model of the three links, with the same sizes and 512 clients, shows that the third cause is what remains. The first version of the model had no queue for receipts, and predicted 242 for everything.

| A receipt waits on the outgoing link for | Watermarks queue behind requests, MB/s | They pass them |
| --- | --- | --- |
| The whole backlog | 211 | 238 |
| At most 4 ms | 222 | 241 |
| At most 1 ms | 232 | 242 |

So 240 needs a link that lets small flows pass, which a plain `tbf` does not. Nothing in a server can reorder the queue before it.

## Congestion control

Shared, single runs at 125 MB/s. The commit "Try congestion control, windows and piece sizes on the lanes of a short link" has the switches. CUBIC was not permitted in the namespaces, and is not measured.

| Lanes | MB/s | p99, ms |
| --- | --- | --- |
| BBR, one lane | 104, 104, 105 | 100, 104, 99 |
| BBR, four lanes; with pieces of 64 KiB | 100; 111 | 205; 99 |
| Reno, one lane | 116, 116, 115 | **199, 185, 191** |
| The same with a queue of 40 ms | 117 | 90 |
| Reno, with 1 MiB in flight; with 2 MiB | 107; 112 | 93; 95 |
| Reno, four lanes | 112 | 199 |

The higher p99 is from clients' packets that overflow the head's incoming queue. With a slow lane, that backlog had waited inside the head. Reno has a larger effect in two other cases, at 3,000 mixed appends/s:

| p50; p99, ms | BBR | Always Reno | Reno while it loses little: **chosen** |
| --- | --- | --- | --- |
| Beside 3 downloads that fill the links | 649; 1,285, and 314 to 471; 481 to 938 | 21; 66 | 17; 46 to 55 |
| Beside 12 | 2,800 to 3,600; 4,100 to 5,100 | 50; 928 | 40 to 178; 243 to 552 |
| 1% of the lanes' packets are lost | 4 to 5; 37 to 195 | 8; 329 | 6; 411 |
| 5% | 71 to 109; 614 to 635 | **30,000; 40,000** | 75; 611 |

The earlier guess, that a loss-based lane would yield to readers with BBR, was the opposite of the truth on such a queue. But Reno collapses under random loss. So a short link's lane replaces BBR with Reno, and returns to BBR
while it resends over 0.2% of its bytes. The rows with loss had a threshold of 0.5%. A host with another algorithm is left alone. At 20 Mbit/s with a queue of 1 s, and at 100 Mbit/s with 5 ms, the rate did not change, and no member was removed.

Long links keep BBR, because no such link was available for this work. Their acknowledgments queue in the same way.

## What each change gains

| Change | Gain by itself |
| --- | --- |
| Reno, with the old threshold | Quiet: **a loss**, 199, 201, 217 against 211, 213, 216 MB/s. Four lanes with Reno queue four times as much |
| One lane below 300 MB/s, with Reno | Quiet: 218, 220, 215 MB/s, and a p99 of 49 to 55 ms against 60 to 61. With one lane and BBR, shared: 208 to 214 against 226 to 231 with Reno |
| Reno on loopback | Quiet, mixed: 123, 129, 128 µs per append against 132, 129, 134. No change of the rate, or at 4 KiB |
| No padding on the links | 4 KiB appends at 355/s: the head sends 1.74 MB/s instead of 3.21, in 2,170 packets of 1,500 bytes instead of 3,226. At 7,500/s, 34.8 instead of 36.6. A batch without writes has 72 bytes instead of 4,096 |
| Pieces of 57 KiB instead of 64 on a long link | With an MTU of 60,000, 3,700 packets/s of data instead of 4,400, and 3% more acknowledgments. A full piece with its headers had needed a second packet |
| A lane's backlog is measured at most twice per round trip | The system calls were 4.4% of a middle's CPU at full size, and 1.4% of a head's, under the replica's lock. On one machine they are cheap, and no gain was measurable |
| The metadata of a batch in pieces is decoded once | The second time was 2% of a middle's CPU at full size. Not measured alone |

The frame's call ID, which these streams did not use, counts the omitted zeros. The receiver restores them before it verifies the batch, so the logs stay identical. It needs protocol version 3, and a neighbor of v0.6 gets and sends the padding.
Rounding the length up instead would not do: a middle between two releases relays pieces before it knows where the padding starts.

## What was tried and not kept

The commits "Try earlier relays, and sends outside the replica's lock", "Try smaller pieces, inline relays and Reno on long links" and "Try a pacing limit on the only lane of a short link" have them.
These are quiet, on loopback without TLS, in thousands of appends per second. In the third round the machine became faster after the first two rows.

| Attempt | 4 KiB | Mixed |
| --- | --- | --- |
| BBR | 147, 146, 147 | 99, 102, 100 |
| Reno, as in all further rows | 148, 150, 147 | 103, 100, 101 |
| Offsets are sent after the replica's lock is released | 148, 150, 159 | |
| Also batches, by the accepting task, before it wakes the writer | 146, 149, 164 | |
| The middle relays a batch before it has verified it | 146, 149, 157 | |
| The last two together | 148, 148, 152 | 98, 97, 102 |
| The early relay, with pieces of 64 KiB, or 128 for mixed sizes | 143, 144, 145, for 8 µs more | 96, 97, 99, for 10 µs more |

Wrong guess: that each microsecond less on a hop raises a closed loop's rate. The early relay takes verification off the path, and gains nothing. A hop's time is mostly the wake-up of another process, and more pieces cause more of those.

| Attempt, shared | Result |
| --- | --- |
| Pacing the lane at 1.2 times the link's rate, which keeps its queue short | 232, 236 against 226, 231 MB/s, as the model predicts. At 2.4 times, 232 and 231. A server does not know that rate, and a wrong one would slow each burst |
| Pieces of 56 KiB on one lane | 229, 229 against 226, 231 MB/s |
| A long link's reader relays its piece itself | About 4% of the middle's CPU, in two runs of three. The heads are the limit |
| Pieces of 112 KiB on a long link | 7% fewer packets than with 56, but the [balance between slow paths](striped-links.md) could not be checked |

Not built: fewer offsets. A commit has four, and the head sees two of them, which is about 3% of its packets.

## Where the CPU goes, and what stands in the way

By `perf`, shared, before these changes and those of the TLS layer. These are shares of the three servers' CPU for mixed appends with TLS on 512 connections.

| Work | Share | Why it stays |
| --- | --- | --- |
| The lanes' TLS and sockets | 28% | AES-GCM is 10 points, crypto/tls's copies 6.5, and the kernel 9 |
| Allocating huge pages on tmpfs | 15% | This kernel clears each page on allocation, and `MADV_COLLAPSE` clears it again. [Small pages cost more](log-writer.md#roofline). A device has neither |
| Copying into tmpfs | 7% | A device has direct writes |
| Verifying and decoding on two members | 2.5% | No checksum is computed twice |
| The index and the catalog | 2%, and about 10% with 9,000 files | It is flat: Pebble is a third, and no other function has a sixth. Sized maps and fewer lookups would save an estimated 1 µs per append |
| Marks and offsets | 2% | |
