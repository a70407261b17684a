# migrate-3: a member without a working archive disk made an empty chain count as 100% used

- **Found by:** a model acting as a tester.
- **How it showed:** One member restarted without its only archive disk. With 15 MB stored, `status` showed 0 B free and advised `add-chain` first. The map had `used_percent` 100.
- **Cause:** The member with the least space decides, and failed or missing archive disks counted as 0 free bytes.
- **Fix:** Such a member omits `available_bytes` from its heartbeat, as older releases do. If no member reports it, `used_percent` keeps its value.
  `status` omits that member from the chain's free space, unless the chain is full. The tester's script then showed 28 GB, `used_percent` 0 and no `add-chain`.
- **Test:** `TestAvailableBytesAreUnknownWithoutWorkingArchiveDisk`, `TestUsageIsUnchangedIfNoMemberKnowsItsSpace`, `TestFreeSpaceOmitsMembersWithoutUsableArchiveDiskUnlessFull`.
- **Cost:** `used_percent` no longer steers new data away from that chain, so the member's log disks can fill sooner (migrate-2).
- **Failed attempts:** None.
