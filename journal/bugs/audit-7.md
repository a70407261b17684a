# audit-7: a read-only log disk makes a healthy archive disk `failed`

- **Found by:** a model acting as a tester.
- **How it showed:** `status` showed the archive disk as failed, with 0 B free.
- **Cause:** `installReceivedPack` marks the pack's disk as unread for an error of the catalog, and reading it again needs the catalog.
- **Fix:** None. That mark also keeps the server from proving a loss while the received pack is in no catalog.
- **Test:** `audit_read_only_log_disk_fails_archive` in test/knownbugs.
- **Cost:** None.
- **Failed attempts:** None.
