# disks-2: an absent server without a working archive disk made its chain show 0 B free

- **Found by:** a model reading the code.
- **How it showed:** In a test of the assessment, a chain whose member had space reported none.
- **Cause:** The chain showed the minimum over its servers, and omitted only absent ones without a working log disk.
- **Fix:** It also omits absent ones whose archive disks are all failed, missing or lost. For a member without one, see [migrate-3](migrate-3.md).
- **Test:** `TestFreeSpaceOmitsAbsentServersWithoutUsableArchiveDisk`.
- **Cost:** None.
- **Failed attempts:** None.
