# runbook-8: The last-copy guard counted a server whose only disk had failed

- **Found** by a model acting as a tester. Both other servers could be given up without a flag.
- **Cause.** The extents of a failed disk counted as held, and the guard looked only at `MissingBytes`.
- **Fix.** The store counts them as missing, and the status says so (`counts_failed_disks`). For an older server with a failed disk, `MissingBytes`
  counts as unknown. Heartbeats have no such flag, so the removal of a replaced server and `copies` still believe an old peer until it is upgraded.
- **Test.** TestPlansDescribeCopiesOrRefuse, TestWaitLastsUntilTheCopyIsComplete. runbook_failed_disk_counts_as_complete passes.
  `runbook_old_server_with_failed_disk_counts_as_copy.py` shows the remainder, for which no fix was tried.
- **Cost.** `undrain` waits for an old server with a failed disk until that is declared lost or the server is upgraded.
