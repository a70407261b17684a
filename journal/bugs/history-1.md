# history-1: a member with a slow link stayed while appends waited for 50 s

- **Found by:** a model acting as a tester.
- **How it showed:** Concurrent keyed appends behind a slow tail took 51 to 70 s, and no epoch followed.
- **Cause:** A receipt's delay counted from the start of its batch. The window holds two large batches, and the time in the head's queue was not measured.
- **Fix:** For the tail. Each member reports whether it has a part of a batch. The last link is slow once it has been the only busy one for 8 s, with gaps counting three times.
  Equal links are busy together, so no window or queue enters. That replaced two timers. The script's slowest append then took 9.0 s, in one run.
- **Test:** `TestP5TailThatDelaysABurstOfSmallerBatchesIsRemoved`.
- **Cost:** A distant tail whose link a long upload saturates now leaves too.
- **Failed attempts:** The head counted the delay from the arrival of a batch's earliest write. Another model acting as a tester showed that this removed a healthy member on equal links
  of 30 Mbit/s, and failed 4 to 7 of 16 appends of 8 MiB in each of 3 runs (sector-1). That is worse than the wait, so it was not merged.

The slowest append with that attempt, in one run each:

| Tail link | Appends | Before | After |
| --- | --- | --- | --- |
| 2 Mbit/s | 150 of 64 KiB | 54.8 s | 11.2 s |
| 8 Mbit/s | 40 of 1 MiB | 51.0 s | 12.3 s |
| 30 Mbit/s | 20 of 8 MiB | 52.0 s | 15.3 s, although the tail was removed |
| 16 Mbit/s | 60 of 1 MiB | not run | 33.4 s, and the tail stayed |

## The head and the middle member

Behind a slow first link both links are busy, as with equal ones. The 16 KiB of a link test only show the busy link's queue.

**Fix.** Once the first link has been busy for 5 s, with the head's oldest batch waiting 1 s, the head and the middle member each send padded heartbeats to the last member, 8 at a time.
One whose test reaches four times the log's rate proposes the epoch without the other. That is evidence that the remaining pair is faster, which the failed attempt lacked.
Equal links cannot pass, because the log already fills them. The heartbeat has one new optional field, the bytes that have arrived. A middle member of v0.6 omits it, and nothing is tested.

**Not tested:** a log above 16 MiB/s, where the test would measure the processor, and a suspect whose own processor test shows starvation ([a saturated head is not slow](../slow-members.md)).
The head paces its readers from the first second of lag, so reads remove nobody, except [on the slowest links](downloads-1.md).

The slowest keyed append, on three shared cores:

| Slow link | Appends | Before | After |
| --- | --- | --- | --- |
| Middle, 16 Mbit/s | 60 of 1 MiB | 34.0 s | 8.1, 8.1 and 8.2 s |
| Head's egress, 16 Mbit/s | 60 of 1 MiB | 33.9 s | 8.4 s |
| Head's egress, 100 Mbit/s | 40 of 8 MiB | not run | 14.3 s |
| All, 16 Mbit/s | 60 of 1 MiB | 34.7 s | 35.3 s, no epoch change |
| All, 30 Mbit/s | 16 of 8 MiB | 41.4 s | 42.2 s, no epoch change |

**Tests.** `TestP5HeadThatDelaysABurstOfSmallerBatchesIsRemoved`, `TestP5MiddleMemberThatDelaysABurstOfSmallerBatchesIsRemoved`, `TestBurstOnEquallySlowLinksRemovesNoMember`
and `TestBandwidthIsTestedOnlyWhileASlowFirstLinkDelaysReceipts`.

**Cost.** On equal links the failed tests took 2% of the time above. Their interval doubles from 2 s to a minute.
A head whose link is slow only from its clients delays no batch, so it is not found.

## Still open

A later tester, a model, gave a head 16 Mbit/s and a steady load of twice that. It stayed for 47 to 75 s, appends took 27 to 41 s, and in one run 33 of 160 failed. With blobs of 256 KiB it left after 8 s, and was the head again 4 s later.
By reading, the link lags only while the oldest *batch* has waited 1 s, and the time in the head's queue does not count. No further fix was tried. The script is `history_steady_load_keeps_slow_head`.
