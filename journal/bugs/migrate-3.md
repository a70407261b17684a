# migrate-3: a member without a working archive disk makes an empty chain count as 100% used

- **Found by:** a model acting as a tester.
- **How it showed:** One member restarted without its only archive disk. With 15 MB stored, `status` showed 0 B free and advised `add-chain` first. The map had `used_percent` 100.
- **Cause:** The member with the least space decides, and `sumAvailableBytes` and `addDiskUsage` count failed or missing archive disks as 0 free bytes.
- **Fix:** Open. In a prototype, such a member omits `available_bytes` from its heartbeat, and `status` omits it unless the chain is full.
  The same case then showed 28 GB, `used_percent` 0 and no `add-chain`. It missed the deadline for changes to the product.
- **Test:** `migrate_absent_archive_disk_counts_as_full.py`, which is expected to fail.
