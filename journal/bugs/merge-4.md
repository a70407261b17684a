# merge-4: `verify` during reads of a damaged pack marked healthy archive disks `failed`

- **Found by:** a model acting as a tester.
- **How it showed:** With 1 or 8 MiB of a 16 MiB pack zeroed on all servers, `verify` and 48 readers, servers logged `no operation completed in 10s`. In one run 5 of 6 archive disks failed, and were still `failed` 60 s later. `declare-lost range` then refused. Without `verify` no disk failed.
- **Cause:** `runIncoming` ran a whole repair or transfer of a pack in `RunOnDisks`, which counts it as one pending write. Any 10 s without a completed write
  then counted as a hang: a wait for `lockExtent`, and also one for a slow peer.
- **Fix:** It uses `RunTask`. The monitor then counts only the age of the oldest call to the disk, beside the existing checks of writes, reads and the queue.
  The caller still leaves a hung disk. The other users of `RunOnDisks` wait only for their own disk.
- **Test:** `TestPackRepairThatWaitsForALockFailsNoDisk` and `TestPackRepairThatWaitsForAPeerFailsNoDisk` fail without the fix. `TestPackRepairEndsIfItsDiskHangs`
  passes before and after it. The tester's script depends on timing: it failed in 1 of 2 runs before the fix, and in 0 of 2 after it.
- **Cost:** None was measured.
- **Failed attempts:** None.
