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
