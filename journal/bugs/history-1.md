# history-1: a tail with a slow link stayed while appends waited for 50 s (partly open)

- **Found by:** a model acting as a tester.
- **How it showed:** Concurrent keyed appends behind a slow tail took 51 to 70 s, and no epoch followed.
- **Cause:** A receipt's delay counted from the start of its batch. The window holds two large batches, and the time in the head's queue was not measured.
- **Fix:** On the head, the delay counts from the arrival of the batch's earliest write.
- **Test:** `TestP5MemberThatDelaysQueuedWritesIsRemoved`, and `TestQueuedWritesOnEquallySlowLinksCauseNoRemoval` as its control.
- **Cost:** In a burst, such a chain writes 2 copies where it wrote 3.
- **Still open:** Members compare their links only once a commit has waited for 1 s. Comparing them in every backlog was not tried,
  since an overload could then remove healthy members. The script is `history_backlog_keeps_slow_tail`.
- **Failed attempts:** None.

The slowest append, in one run each:

| Tail link | Appends | Before | After |
| --- | --- | --- | --- |
| 2 Mbit/s | 150 of 64 KiB | 54.8 s | 11.2 s |
| 8 Mbit/s | 40 of 1 MiB | 51.0 s | 12.3 s |
| 30 Mbit/s | 20 of 8 MiB | 52.0 s | 15.3 s, although the tail was removed |
| 16 Mbit/s | 60 of 1 MiB | not run | 33.4 s, and the tail stayed |
