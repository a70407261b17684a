# seed-7: simulated appends are late on hard log disks (open)

- **Found by:** seed 12401426 of `TestSeeds` at commit c1402c4.
- **How it showed:** Two appends succeeded 15.04 and 15.14 s after the last fault (P5).
- **Cause:** The chain served after 1.8 s, and then drained a backlog of retries on hard log disks without a page cache, beside two repairs.
  That resembles [K12](K12.md) and [K25](K25.md). The test below passes with segments of 64 MiB instead of 16 KiB, and also with the page cache and a store cache of 64 MiB.
- **Similar seeds:** With hard archive disks and no page cache, retries succeeded after 17.4 s in seed 14004302 at 5be14a0, after 16.7 s in 16034871 at ce646b4, after 15.1 s in 16043024 at abb6862, and after 16.2 s in one seed of an unmerged change. Their cause is not confirmed.
- **With a page cache:** In seed 16061712 at f739b3b, retries succeeded after 19.1 s. At 11 s after the last fault, 814 read-backs of their originals waited for the hard archive disks.
- **Fix:** None.
- **Test:** `TestBacklogOnHardLogDisksDrainsInTime` with `-open-bugs` restarts a chain with two empty disks during 1,200 operations. It is expected to fail, and does in 10 of 10 seeds.
- **Cost:** None.
- **Failed attempts:** With background repair delayed by 15 s after a start, 9 of 10 seeds fail. With only the larger store cache, all do.
  Without the read-back of a retry's original, which R2 needs, 6 do.
