# ci-2: two tests failed now and then

- **Found by:** CI.
- **How it showed:** `TestIdentityHasVersion2BeforeTheFirstPack` failed in 75 of 1,000 runs, and `TestServerOutlivesTheDiskOfItsCatalog/full/xfs` in 3 of 85.
- **Cause:** The first required version 3 of the archive disk while a concurrent job was raising it; only log disks need it before recycling. In the second, the catalog's flushes still found space on the filled XFS, so no rebuild was due.
- **Fix:** The first checks the archive disk afterwards. The second fills the disk again after each append.
- **Test:** They passed 1,000 and 192 runs.
- **Cost:** None.
- **Failed attempts:** None.
