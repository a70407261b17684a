# status-11: `status` showed 0 B free for a chain that had space

- **Found by:** two models.
- **How it showed:** One of the chain's servers had no working log disk.
- **Cause:** A chain's free space was the least of all responding servers, and `sumFreeBytes` counts no failed or lost disk.
- **Fix:** The minimum omits an absent server without a usable log disk. A full server still counts.
- **Test:** `TestFreeSpaceOmitsServersWithoutUsableLogDisk`.
- **Cost:** None.
- **Failed attempts:** None.
