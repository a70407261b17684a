# The stall timeout

Probes have since replaced the stall timeout: see [flow-control.md](flow-control.md).

## Problem

While a head is paused, an append takes the stall timeout, and that had a fixed minimum of 100 ms. journal/trade-offs.md showed 27 ms with
a minimum of 25 ms, but had not counted false alarms, each of which stores a second copy for good.

## Options

4 chains on one disk of an idle 32-core VM, 256 clients, 3 alternating runs of each. "Pause" stops one head for 2 s at 5,000 appends/s of
4 KiB. "Large" has no fault: 7,500 mixed appends/s and four 8 MiB blobs a second. Copies are those without a receipt.

| Minimum | Pause: p99.9, ms | Copies in 30,000 | Large: copies in 45,000 | Healthy 4 KiB: copies in 20,000 |
| --- | --- | --- | --- | --- |
| Fixed 100 ms (six runs) | 107 in all | 351 to 462 | 57, 1, 0, 149, 0, 0 | 0 |
| Fixed 25 ms | 31, 32, 31 | 236, 161, 207 | 489, 468, 456 | 0 |
| Twice the recent peak, 25 to 100 ms (c12074b) | 92, 92, 82 | 230, 260, 257 | 129, 141, 148 | 1, 0, 0 |
| **The same without the first 4 receipts (c5a8aa1)** | 32, 32, 31 | 221, 239, 189 | 9, 13, 4 | 0 |

The last row also has that hour's changes to the data path, which cut the small blobs' p99 under "Large" from about 28 to 16 ms. They, not the
timer, explain its fewer copies there. On the same data path the adaptive minimum made 0.3% copies and the fixed one 1%.

- **Mean and variance** were not built. The tail that matters is a rare 8 MiB blob in the same batch, which a variance over a few
  receipts forgets before the next one.
- **A peak alone never learns from false alarms**, because the second chain answers first and the late attempt is abandoned. So a false alarm
  raises the peak to the timeout, which doubles it. The peak halves in 355 receipts, which bounds their steady rate.
- **The first version doubled the timeout at every stall.** A real pause then slowed the client's second encounter with the same paused
  head: p99.9 65 ms against 36 ms in single runs on the shared machine. Now it counts only if the chain answers the next attempt.
- **The second version was barely better than 100 ms.** Clients that start together have slow first receipts, which set the peak.

Blobs of 256 KiB or more keep 100 ms, because their copies cost more and their latency varies more.

The longest append during a pause is still about 110 ms in every variant. Fewer than 0.1% take that path, and it was not traced.
