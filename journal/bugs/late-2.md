# late-2: a catalog that moved to another disk retained no names

- **Found by:** a model acting as a tester. It is the rest of [trial-11](trial-11.md).
- **How it showed:** A segment and its index were deleted on every server, whose log disks then became archive disks. After a waiver, the object was `not_found`, and its name took other bytes.
- **Cause:** Recovery deleted an intact catalog on an archive disk unread. The move from a full disk also rebuilt the catalog without retaining names.
- **Fix:** Both moves first retain the names that no file reproduces. If that fails, a catalog on an archive disk stays in use until the next start.
- **Test:** `TestCatalogOnANewArchiveDiskRetainsItsNames` and `TestCatalogOnAFullDiskRetainsItsNames`.
- **Limit:** A catalog on a full disk takes no more rows, so it moves even if no disk takes the names, with a warning. It then counts as a failed catalog.
- **Cost:** A move reads each index twice. That was not measured.
