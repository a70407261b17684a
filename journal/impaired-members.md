# A member whose disks cannot keep up

## Problem

Three faults of one member's disks stopped or slowed its whole chain, although its peers were healthy: [migrate-2](bugs/migrate-2.md), [trace-1](bugs/trace-1.md) and [fill-1](bugs/fill-1.md).
Its writes worked or were not attempted, so no rule of membership noticed. A full member also made the chain hand its slots over, which is permanent.

## Decision

The heartbeat has `storage_fault`. A server with one counts as [slow](slow-members.md) while two usable servers have none, and have space. So it is removed only if two others
can do without it, and returns after its probation. The handover ignores its space meanwhile. New appends get 2 copies, and a spare replaces it after the usual delay.

| Fault | Condition |
| --- | --- |
| A hung log disk | An operation on the last usable log disk has hung for 10 s |
| No working archive disk | And the log disks are nearly full. Until then the server is a useful copy |
| Log disks full of other files | For 1 s, their headroom and all their segments together are under an eighth of a segment |

## Options

| Option | Result |
| --- | --- |
| Report a hung read as `disk_latency` | That member would be unusable whatever its peers' state, so two such disks would stop the chain |
| Count a crowded log disk as full | It starts a handover |
| Remove a member whose ingest limit is far below its peers' | It would also remove one whose archiver is only behind, as during a repair. A limit that does not delay anything would cost a copy |
| Require an idle archiver | Small appends keep it moving tiny segments. The sum of headroom and segments does not depend on the load |
| Compare with the other *members* | **Built first, and wrong.** With two faulty servers, each replaced the other in turn: 170 epochs in 20 s of `TestMembersWithTheSameStorageFaultStay` |
| **Compare with all usable servers** | Chosen |

## Limits

- A member whose headroom is just above 32 MiB stays, and limits its chain to 16 MB/s.
- A peer of v0.6 ignores the field. It follows the others' removal, and [does not admit the server](bugs/fix3-storage-fault-beside-v06-churns-epochs.md).
