# seed-6: concurrent runs of `verify` exceeded the simulation's limit

- **Found by:** seed 12400243 of `TestSeedsWithBackgroundFaults` at commit 5074420.
- **How it showed:** They succeeded 110 s after the workload, and the limit is 90 s. With a higher limit, every other check of that seed passed.
- **Cause:** Ten concurrent runs read about 690 packs of 16 KiB from one hard disk per server. They share no reads, so their times add up.
- **Fix:** A run may share only reads that began after it did. The server therefore numbers its reads, and returns the next number in the first response, which the client repeats.
  A step uses the result of any read of the same position with at least that number, finished or not. The server keeps the last 4,096.
- **Test:** `TestConcurrentVerificationsOfAHardDiskEndInTime`, which was expected to fail, now passes unchanged.
- **Cost:** The field `first_step`, and about 1 MiB. A client of v0.6 shares only within each request. A run that starts much later than another reads the earlier part again.
- **Rejected:** Joining only reads that have not started needs no field, but runs drift apart at each request's end.
