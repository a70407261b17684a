# seed-13: a seal waited 30 s after one failed write of a disk's loss

- **Found by:** seed 16069348 of the simulation, at f739b3b. It was a regression of the fix of [disks-1](disks-1.md).
- **How it showed:** Pinned appends got `unavailable` for over 20 s after the last fault (P5).
- **Cause:** A server is not heard for a seal until it has stored the loss, and it retried that only every 30 s.
- **Fix:** It retries every 3 s.
- **Test:** `TestFailedStoreOfAMapAndItsListIsRetried` now allows 5 s instead of 60. It fails without the fix.
- **Cost:** A server that cannot store its map tries ten times as often.
- **Failed attempts:** None.
