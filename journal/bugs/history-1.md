# history-1: a member with a slow link stayed while appends waited for 50 s (open for the head and the middle)

- **Found by:** a model acting as a tester.
- **How it showed:** Concurrent keyed appends behind a slow tail took 51 to 70 s, and no epoch followed.
- **Cause:** A receipt's delay counted from the start of its batch. The window holds two large batches, and the time in the head's queue was not measured.
- **Fix:** For the tail. Each member reports whether it has a part of a batch. The last link is slow once it has been the only busy one for 8 s, with gaps counting three times.
  Equal links are busy together, so no window or queue enters. That replaced two timers. The script's slowest append then took 9.0 s, in one run.
- **Still open:** Behind a slow first link both links are busy, as with equal ones. Telling them apart needs a bulk transfer between the two other members. The 16 KiB of a link test wait in the busy link's queue.
- **Test:** `TestP5TailThatDelaysABurstOfSmallerBatchesIsRemoved`. The script `history_backlog_keeps_slow_middle` is expected to fail.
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
