# runbook-3: a disk restored from an older backup counted as a complete copy

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** Two servers had 5 of 12 packs and 0 missing bytes, so `declare-lost server` gave up the last copy without `--accept-data-loss`.
- **Cause:** Recovery trusted the catalog for every finally sealed log.
- **Fix:** After a start, and after a disk returns, a background task opens each cataloged file and checks its size. Until it ends, `missing_bytes` is unknown. Ranges without an index or on a failed disk count as missing.
- **Test:** `TestServerWhoseFileIsAbsentOrShortIsNotComplete`, `TestAbsentIndexIsRebuiltBeforeItsServerIsComplete`, `TestServerWithDataOnAFailedDiskIsNotComplete`.
- **Cost:** One open of each file and one read of each pack's header per start. A restarted server counts as complete only after that.
- **Failed attempts:** The check raced with the count of pack reads in `TestLostLogDiskCostsOnlyUnarchivedData`, which failed 14 of 40 runs. That test now waits for the check, and expects exactly three reads per pack.
