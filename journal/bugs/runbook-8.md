# runbook-8: The last-copy guard counted a server whose only disk had failed

- **Found** by a model acting as a tester. Both other servers could be given up without a flag.
- **Cause.** The extents of a failed disk counted as held, and the guard looked only at `MissingBytes`.
- **Fix.** The store counts them as missing, and the status says so (`counts_failed_disks`). For an older server with a failed disk, `MissingBytes`
  counts as unknown. Heartbeats have the same flag, and an older peer's count only with `has_all_disks`. That covers `copies` and the removal of a replaced server.
- **Test.** TestPlansDescribeCopiesOrRefuse, TestWaitLastsUntilTheCopyIsComplete. runbook_failed_disk_counts_as_complete passes.
  TestOlderHeartbeatWithAFailedDiskProvesNoCopy covers the heartbeats. On real processes, `compare --min-copies 3` exits with 11 beside a server of 785233b whose disk has failed.
- **Cost.** `undrain` and the end of a replacement wait for an old server with a failed disk until that is declared lost or the server is upgraded.
