# seed-6: concurrent runs of `verify` exceed the simulation's limit (open)

- **Found by:** seed 12400243 of `TestSeedsWithBackgroundFaults` at commit 5074420.
- **How it showed:** They succeeded 110 s after the workload, and the limit is 90 s. With a higher limit, every other check of that seed passed.
- **Cause:** Ten concurrent runs read about 690 packs of 16 KiB from one hard disk per server.
- **Fix:** None.
- **Test:** That seed at that commit. It passed its one run at d5933cc, but other changes alter a seed's schedule, so that shows no fix.
- **Cost:** None.
- **Failed attempts:** None.
