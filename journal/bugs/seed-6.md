# seed-6: concurrent runs of `verify` exceed the simulation's limit (open)

- **Found by:** seed 12400243 of `TestSeedsWithBackgroundFaults` at commit 5074420.
- **How it showed:** They succeeded 110 s after the workload, and the limit is 90 s. With a higher limit, every other check of that seed passed.
- **Cause:** Ten concurrent runs read about 690 packs of 16 KiB from one hard disk per server. They share no reads, so their times add up.
- **Fix:** None.
- **Test:** `TestConcurrentVerificationsOfAHardDiskEndInTime` with `-open-bugs` starts 30 runs, and is expected to fail.
- **Cost:** None.
- **Failed attempts:** None. A run may share only reads that began after it did, and its requests do not say when that was.
