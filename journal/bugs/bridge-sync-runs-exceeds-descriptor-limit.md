# Parallel runs exceeded the limits of descriptors and of memory

- **Found by:** a model acting as a tester.
- **How it showed:** Four runs failed with "too many open files" under a limit of 1,024, or were killed under 256 MiB.
- **Cause:** Each run sized its budget and buffers from the whole process's limits.
- **Fix:** Each gets an equal share. One common budget would let a hung run block the others.
- **Test:** `TestSyncRuns/descriptor_limit`, `TestConcurrentGroupsShareTheLimits`.
- **Cost:** Under a low limit, a single run cannot use the shares of the idle slots.
