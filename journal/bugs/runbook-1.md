# runbook-1: a format without the registry declared the old log disk lost

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** `--format-only` on a new log disk during a registry outage exited with 0. The deferred check then refused and said to mount the old disk, but the server never started with that disk again.
- **Cause:** The format ran before the check, and wrote `lost: true` for the old log disk into the identities of the archive disks.
- **Fix:** A deferred format writes only its marker (`disk.MarkUnchecked`). The server formats the marked directories once the check passes, and no other empty one. A log disk that is mounted again cancels the format. The error of a start without disks now names `--format-only`, which has the check, instead of `--format-empty`. Since a start can now format, a crash during a format must leave no listed disk without an identity: each new disk gets its own identity before another lists it.
- **Test:** `TestLogDiskReturnsAfterAFormatWithoutTheRegistry`, `TestInterruptedFormatListsNoDiskWithoutAnIdentity`. The latter replaces a test of the order of marker and identity, which no longer exists.
- **Cost:** A new disk's identity is written twice. A `lost: true` that 785233b wrote by mistake cannot be told from a real one, and stays.
- **Failed attempts:** None.
