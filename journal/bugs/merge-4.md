# merge-4: `verify` during reads of a damaged pack marks healthy archive disks `failed` (open)

- **Found by:** a model acting as a tester.
- **How it showed:** With 1 or 8 MiB of a 16 MiB pack zeroed on all servers, `verify` and 48 readers, servers logged `no operation completed in 10s`. In one run 5 of 6 archive disks failed, and were still `failed` 60 s later. `declare-lost range` then refused. Without `verify` no disk failed.
- **Cause:** According to a goroutine dump, `runIncoming` runs its action in `RunOnDisks`, which counts as a pending disk operation. The action waits there for `lockExtent`, which a task that reads the damaged pack apparently holds. The idle disk completes nothing for 10 s, so the monitor treats it as hung.
- **Fix:** None. A wait for a lock should not count as disk I/O.
- **Test:** `merge_verify_fails_healthy_archive_disks.py` in test/knownbugs, expected to fail. It depends on timing.
- **Failed attempts:** None was made.
