# Offsets that skip the middle member

## Problem

An append took six network hops: one to the head, two down the chain, two back, and the receipt. Under load the durable offsets also
waited about 0.7 ms behind queued batches ([missed-targets.md](missed-targets.md)).

## Decision

Each member keeps a direct stream to the tail. It sends its own durable offset there, and gets the watermark back. The tail commits the least of
them and of its own. Batches still pass down the chain. A commit takes four offset messages, as before.

| Option | Result |
| --- | --- |
| Send every offset on both paths | Not built. It needs no failure detection, but costs two more wake-ups per commit. |
| Only direct streams, and an epoch change if one breaks | Not built. A cut between head and tail would stop appends for 5 s, and earlier releases have no such stream. |
| Negotiate the path in the projection | Not built. It changes a stored format for something that safety does not depend on. |
| Either path commits, and each offset is answered on the path by which it came | Chosen. |

Only the head chooses. It omits its durable offset from the chain once a direct watermark has arrived first. The tail sends one only up to
the offset that every member has reported directly, so it proves that all the streams work. If a synced batch has no watermark after 50 to 100 ms, the head uses
both paths again. So a broken stream costs one such delay, and a member of an earlier release costs none.

An epoch with a repairing member uses no direct streams, because that member's watermark must pass the tail.

## What changes for safety

- The tail still commits first, so it has every record before the receipt is sent.
- The middle may learn a watermark after the head. It then refuses that read, and the client asks the tail.
- The middle could log a batch header whose watermark is above the one in its memory. A seal's witness is verified from the first and judged by the
  second, so a member now also takes the watermark from each header.
- **A sealed middle no longer stops every receipt.** `TestR6WriteInFlightDoesNotCommitAfterASeal` found that: a write that the middle had synced and announced before its seal is still
  acknowledged. That is safe, because the middle's report holds the record, so the seal covers it. The tail could already commit such a write. The test now blocks the middle's
  own sync, and `TestR10SealedMiddleReportsEveryRecordThatCanStillCommit` checks the other order.

## Gain

Medians and ranges of 3 alternating runs on a quiet VM, with the switch `NODIRECT` of the commit "Add switches for a ring of reads and for measured batch delays".

| One chain on loopback | Along the chain | Direct |
| --- | --- | --- |
| Mixed on tmpfs, thousands/s | 71.0 (69.8–71.8) | 75.7 (74.8–76.5) |
| 4 KiB on disk, thousands/s | 78.6 (77.0–84.2) | 80.8 (77.3–82.3) |
| One client on disk, p50 in ms | 0.73 (0.68–0.79) | 0.73 (0.72–0.83) |

Only the first row is outside the noise. The guess that one client would gain 0.1 ms on loopback was wrong.

On separate machines, in single runs, one client's p50 fell from 13.2 to 9.1 ms with a distant head. With a distant client it fell from 10.2 to 9.2, and from 12.2 to 11.8.

Roofline: five hops instead of six, so 17% less where the hops are equal and dominate. Four would need the head to send batches to the tail itself, which doubles its traffic.

Not built: letting the middle learn watermarks only from batch headers. It would save one of about 12 wake-ups per batch at low load, but the middle would refuse reads of the last 20 ms.
