# Splitting the store

**Problem.** `Store` had over 150 methods and one mutex over disks, extents, the catalog and writers. That mutex made
several checks atomic: a failed disk, its damaged extents and its failed catalog appeared at once, and `Health` was one snapshot.

**Options**, compared by reasoning and not by measurement:

- One mutex shared by several packages. It keeps the atomicity, but no package owns its state.
- Independent locks, with notifications afterwards. A report could then see an unusable disk whose extents still count as held.
- Chosen: each package has its own mutex, and the rare changes of a disk's usability also take the store's (`disk.Owner`).
  The catalog needs no such rule, because a rebuild lists the extents under the store's mutex after the failure.

**What the new schedule showed.** The split changed the order of wakeups, so every seed of `TestCombinedFaults` runs differently.

- Seed 3028021 no longer reached its case, and its mutant survived. A test now constructs that case directly.
- Seed 14388 failed: a restore replaced a file while `VerifyFrom` read the old one, and the new, truncated file was reported
  as verified. A direct test fails on b6cd9d4 too. `VerifyFrom` now reads replaced extents again. Repeating the whole log
  instead could delay a seal for as long as that log is being repaired.
