# Final checks

Each ran once, on one machine with 32 cores, beside other tests. Unless stated, the code was that of e666a3f.

| Check | Extent | Result |
| --- | --- | --- |
| Independent check with TLS, S3 and archive disks, every episode | 241,188 operations, 26 faults | Pass |
| The same checker with TLS, on 2 chains whose ext4 and XFS devices lose unflushed writes | 106,125 operations, 43 power cuts, 6 handovers | Pass; R18 untested |
| Rolling upgrades under load from b6cd9d4, 40110fd and 785233b, with kills and read-only log disks while versions are mixed | 1,423, 1,469 and 1,271 acknowledged writes | All read back exactly |
| [The testers' scripts](reproduction-results.md) | 144 | 140 pass |
| The README's tests in a clean clone of e9a51e9, on 2 cores | 29 minutes | Pass |
| The README's quick start at 5c43b78, followed by a model | | Found [object-3](bugs/object-3.md) and [object-5](bugs/object-5.md) |
| Seeds 16,000,000 to 16,079,999, on successive commits before e666a3f | 80,000 | 8 failed: 3 like [seed-7](bugs/seed-7.md), [seed-10](bugs/seed-10.md), [seed-11](bugs/seed-11.md), 2 of [seed-12](bugs/seed-12.md), and [seed-13](bugs/seed-13.md) |
| Seeds 16,080,000 to 16,129,999 | 50,000 | 1 failed: [seed-14](bugs/seed-14.md) |

Nearly every model that tested the last fixes found a further bug, most of them in waived packs, `sync --marker` and the fsspec module. So more are likely there.

## On the last product code

These ran on 8673fc72, beside the full CI.

| Check | Extent | Result |
| --- | --- | --- |
| Independent check with TLS, S3 and archive disks | 224,277 operations, 26 faults | Pass |
| The same checker with TLS and power cuts, on ext4 | 285,611 operations, 45 cuts, 6 handovers | Pass; R18 untested. A first run with XFS too ended after 15 cuts, when XFS could not replay its own log, and was not checked |
| Rolling upgrades under load from b6cd9d4, 40110fd and 785233b, with random damage and runbook operations, by a tester's script | 1,913, 1,765 and 1,864 acknowledged writes | All read back. A first run from 40110fd ended when it overwrote a disk's identity with another's, which a server refuses |
| The testers' scripts for the bugs of 785233b | 134 | The same 130 pass |
| Seeds 18,010,000 to 18,028,999 | 19,000 | 1 failed: [18013062](bugs.md#still-open) |
| Against 785233b on a quiet machine, medians of 3 alternating runs | | 4 KiB: 80,000 to 54,900 appends/s. Mixed: 653 to 502 MB/s. One client's p50: 0.92 to 2.16 ms |

## Leads without a test

- With a paused member and no registry quorum, a 503 took 35 to 39 s instead of 30. The trigger was not isolated.
- Registry writes of 1.5 to 4.5 s should block handovers, drains and the end of provisional seals ([hedge-1](bugs/hedge-1.md)).
- A hang only in `close()` may escape `RunTask`.
- The first SIGTERM does not end a `put` or `get` that waits for a FIFO.
- `resolveAmbiguousBatches` checks the peers' offers only at the start of a gap, and takes a peer with a missing disk for one that lacks the batch ([storage-6](bugs/storage-6.md)). Since fixed: [boundary-1](bugs/boundary-1.md).
- Substitute blocks of a pack omit the rows of request IDs, which may affect pinned retries. Since fixed: [pinned-substitute](bugs/pinned-substitute.md).
- After a fork of the registry, the simulation stops checking R11 on that chain. Since fixed: [fork-1](bugs/fork-1.md).

## On v0.6

These ran on the product code of 25c85664, on one machine whose load average was 45 to 150. The tester and the reviewer were models.

| Check | Extent | Result |
| --- | --- | --- |
| A tester's own checker, with TLS, power cuts, up to 5,000 clients, streams with spools, restores from the mirror, and an upgrade | 17 runs, 249 faults: 300,441 receipts, 579,704 frames, 18,718 objects | No receipt was lost and no answer wrong. **One run probably broke P5** |
| The rolling upgrade from 2f5e6884, with and without TLS | | Pass |
| [The testers' scripts and the slow known bugs](reproduction-results.md) | 150; 37 | No new lost byte or wrong answer |
| [1,000 servers through real power losses](scale.md#questions-for-the-final-code) | 2,664,000 appends | All read back. **One of three restarts broke P5** |
| [The failure scenarios](recovery-results.md) | | **Several miss** |
| Seeds 9,290,000,000 to 9,290,049,999 of `TestSeeds` | 50,000 | **10 failed** |

In the tester's run with 5,000 clients, the only chain restarted, and 5,221 appends then took 15 to 51 s. 3,655 timed out. Its checker excused that, because further faults followed. It resembles [K20](bugs/K20.md), and did not recur in two runs at half that machine load.
After failures of earlier runs, the tester changed its harness twice: one fault now also deletes the damaged servers' marks, and [repeat-1](bugs/repeat-1.md) is counted apart. It did not cover clock errors, packet delay, S3 uploads, XFS or full disks.

The checker was not changed for any of these seeds, so they still fail.

| Seeds, from 9,290,000,000 | Failure | Cause |
| --- | --- | --- |
| 17945, 19243, 37473, 47052 | P5: appends took 15.0 to 18.7 s or more | All have hard archive disks, as in [seed-7](bugs/seed-7.md). Not confirmed |
| 28551 | A segment stays | [reclaim-1](bugs/reclaim-1.md) |
| 22589, 43525 | R2: too few copies of a repeated append | The checker. It counts a salvaged record only if its batch's header is intact. Each member had the payload synced, and an index file |
| 41546 | P2: an object that no put wrote | The checker. Its put was in a lost batch without a receipt, and such a name stays taken and is listed without a description |
| 45610 | P1: `data_lost` for a key | The checker. That key's first append was lost likewise, and it excuses only a retry with the same bytes |
| 27118 | A declaration was refused | The servers had restored a batch that the checker took for lost. From what is not established |

Before that, 16,000 seeds at ce54bec6 found [deleted-pack-1](bugs/deleted-pack-1.md), and 7,760 of the other profiles passed at ac6cae6f. One seed of 1,000 at 89ad0122, 9260200387, resembled seed-7.
