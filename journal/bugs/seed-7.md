# seed-7: simulated appends are late on hard log disks (open)

- **Found by:** seed 12401426 of `TestSeeds` at commit c1402c4.
- **How it showed:** Two appends succeeded 15.04 and 15.14 s after the last fault (P5).
- **Cause:** The chain served after 1.8 s, and then drained a backlog of retries on hard log disks without a page cache, beside two repairs.
  That resembles [K12](K12.md) and [K25](K25.md). The test below passes with segments of 64 MiB instead of 16 KiB, and also with the page cache and a store cache of 64 MiB.
- **Similar seeds:** With hard archive disks and no page cache, retries succeeded after 17.4 s in seed 14004302 at 5be14a0, after 16.7 s in 16034871 at ce646b4, after 15.1 s in 16043024 at abb6862, and after 16.2 s in one seed of an unmerged change. Their cause is not confirmed.
  In seed 70 at 74f1f0df, retries waited 16.7 s for two packs that were damaged on every server. Each restore took 3 to 7 s on those disks.
- **With a page cache:** In seed 16061712 at f739b3b, retries succeeded after 19.1 s. At 11 s after the last fault, 814 read-backs of their originals waited for the hard archive disks.
- **Fix:** None.
- **Test:** `TestBacklogOnHardLogDisksDrainsInTime` with `-open-bugs` restarts a chain with two empty disks during 1,200 operations. It is expected to fail, and does in 10 of 10 seeds.
- **Cost:** None.
- **Failed attempts:** With background repair delayed by 15 s after a start, 9 of 10 seeds fail. With only the larger store cache, all do.
  Without the read-back of a retry's original, which R2 needs, 6 do.

## Where the disks' time goes

A prototype, which was not kept, charged each request of the simulated disks to its call stack. All three disks are busy throughout the 15 s.

| Work, per disk | Segments of 16 KiB | Of 64 MiB |
| --- | --- | --- |
| Index files of closed segments, with their checks of the mount | 4.5 to 6.4 s | None |
| The live log | 3.1 to 3.3 s | 3.1 s |
| Clients' reads | 1.6 s | 5.3 to 6.2 s |
| Background repair | 1.0 s on a new disk | Under 0.3 s |

So repair is a small part. Each client drains its 300 operations through a small window, and each keyed append needs several requests in sequence that wait for these disks.
The probe of P5 queues behind them in the same client.

| Attempt | Latest append of 10 seeds, s |
| --- | --- |
| None, after parallel repair | 16 to 38 |
| One index file per second while a hard disk takes appends, with at most 256 waiting | Worse. A restart then scans and trims those segments first |
| The same with at most 16 waiting | 15 to 34. The limit was reached before the fault |
| Segments of 2 MiB, as a floor for hard disks would give | 5 seeds fail, at 15.2 to 16.5 |
| Segments of 64 MiB | 3 seeds fail, at 15.1 to 15.7. It passed before reads moved to every member |
| That, with a pause three times as long after each read, or with no read beside a write | No better |

None is in the product. What remains untried is in the client: a new prefix that passes the backlog of the others, and a window that grows while the chain is limited by latency.
A window that [grows with its oldest write's wait](../backlog-order.md) was built later. All 10 seeds still fail.
- **Later seeds:** At 98c35a34, appends succeeded after 15.4 s in seed 8300003893, with hard archive disks and no page cache. Its cause is not confirmed.
