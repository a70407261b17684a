# The independent check

The review and the checker share no author with the code under test.

## Method

1. **Review** of the server packages, the transport, the embedded registry, `internal/storage` (not its index and
   catalog subpackages), and the client's write, read, retry and `Cat` paths.
2. **A separate recorder and checker** that uses only the public client, the CLI and HTTP, and has its own CRC-64. 48
   clients run against `chainstore dev`, half of the Go clients with 300 ms timeouts. Another loop names superseded
   epochs to every server, paused ones included.
3. **11 kinds of fault episode**: SIGKILL, SIGSTOP, and empty, old or corrupt disks (segments, indexes, catalog,
   projections), on up to two servers of a chain, with or without the third; an old or empty registry disk; no registry;
   a kill of all nodes; random mixtures. Each leaves one copy of every receipt.
4. **The check.** The cluster is reopened and read completely. Bytes are write-once, so every positive answer must agree
   with that state. No negative answer or listing may omit what an earlier call proved visible. The checker also
   falsifies five answers in each run, and must detect them.

| Seed | Commit | Variant | Operations | Episodes | Slowest recovery | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | f375d44 | | 128,538 | 15 | 4.9 s | Interface differences, below |
| 2 | f375d44 | `-race`, 2 disks | 137,720 | 16 | 5.0 s | The same |
| 3 | 345e753 | TLS, 2 disks | 188,361 | 19 | 4.8 s | Pass |
| 4 | 06362cb | `-race`, TLS | 118,864 | 16 | 5.4 s | Pass |
| 5 | 06362cb | | 181,138 | 23 | 5.1 s | Pass |
| 6 | f16633d | 2 disks | 111,316 | 14 | 4.9 s | Pass |
| 7 | 1376737 | TLS, 2 disks | 151,508 | 14 | 5.0 s | Pass |

## Promises and results

| Promise | Evidence | Result |
| --- | --- | --- |
| P1: acknowledged bytes stay readable | 451,107 receipts compared after reopening | Held in the runs; **bugs 1 and 2** by review |
| P2: write-once, never zeros | Overlapping writes; each stored chunk traced to a call that was not refused | Held |
| P3: later reads see an append | Each `unwritten`, `not_found`, listing and `cat` against real-time order | Held |
| P4, R6, R9: older epochs are refused | 63,174 requests in superseded epochs | Held |
| P5: appends within 15 s | A new client's pinned append to each chain, after every episode | Held |
| R1 to R3: commit, 2 or 3 copies, reservations | Receipts; loss of all but one copy; competing writes | Held |
| R4: a retry stores one copy | Keys shared by clients; pinned appends. Not asserted where R8 allows a second copy | Held |
| R5: no retry of a sync | Review only | No finding |
| R7, R8: confirmed reads, proven absence | Paused tails; two old disks while the third server is absent | Held |
| R10, R11, R13: sealing, lone survivor | Episodes with two servers down; review | Held |
| R12: a final seal omits nothing | The same | **Bug 1** |
| R14: repair completes, `data_lost` is proven | Healthy status and `verify` after every episode | **Bug 2** |
| R15: recovery passes damage | Corrupt, truncated and deleted files | Held |
| R16: a registry node catches up | Old and empty disk of a minority | Held; see the replaced tests |
| Objects are write-once and atomic | Competing puts with different bytes | Held |
| `cat`: each blob once, in writer order | Also with `Follow`, in seeds 6 and 7 | Held |
| No crash, halt or data race | Process liveness and logs | None seen |
| Names, flags, JSON, error words, status codes, limits | About 300 assertions; `demo` once | **Bug 3** |

Not exercised: partitions, power loss, full disks, token scopes, most admin commands, memory bounds and speed.

## Bugs

The million recorded operations found no safety violation. Both real bugs need a read error, which those faults cannot
produce, and both have one cause: "could not read now" was treated as "does not have".

1. **A seal became final without an acknowledged batch.** A read error during the seal marked a member's last batch as
   damaged, yet the member counted as heard. With old disks on the others, the append read as `unwritten` for good. Now the
   member is not heard until the range is held again or proven damaged. It also says so in its heartbeat; otherwise a lasting
   error would cause an endless series of epochs.
2. **`data_lost` for bytes that existed**, during a read error or while the catalog did not name the last copy's file.
   Before that answer, every server now reads all its files for the block, and any error makes it `unavailable`.
3. **The CLI replaced invalid UTF-8 in arguments**, so distinct names, idempotency keys and paths became equal.

Two differences from the interface remain, both deliberate: HTTP answers 400 instead of 409 for a file whose epoch is not
in the chain's history (R8 forbids `unwritten`), and for a range that ends at or above 2^63 - 1.

One limit from the review is untested: a seal counts a member as heard once. If every member lost a different part of the
last, unrecorded window, and they never report together, the final seal can omit batches that follow a gap.

## Replaced tests

| Change | As strict? | Action |
| --- | --- | --- |
| Simulation: `data_lost` accepted during a read error or before an unused copy is found | No; it hid bug 2 | Product fixed, exemptions removed; 7,500 seeds pass without them. The old code also passed 2,500, so a script in `test/rules` is the regression test |
| Simulation: a surviving copy must be synced and present | Yes; the old guard destroyed last copies, which voids P1 | None |
| Simulation: a second copy on one server did not count | No; it hid a loss | The product was fixed and the change reverted |
| Simulation: no damage beyond the synced end of two members' open segments | Slightly narrower, since it cannot tell where a third copy will be | Accepted |
| Simulation: after a fork, convergence follows the registry | Yes. A halt alarm still skips the read-back of all chains | Accepted (R16) |
| Simulation: a copy that an abandoned proposal put on a member that was already heard does not count | Yes for P1: that member had lost its disk, so the refused loss is the last member's. Checked by reading only | Accepted |
| Simulation: endpoints include replacement machines | Yes | None |
| Certificate renewal waits for 3 voters first | Yes | None |
| `TestOldDiskInRestartOfAllNodes` | **No**; it tests another fault | Test added, below |

I rebuilt the original registry test: two nodes are rolled back and commit other entries while the third is paused. Six of
eight trials did not converge. The third node answered linearizable reads from its diverged state, or a rolled-back node
restarted in a loop, or etcd panicked. Raft's assumptions are broken there, inside etcd, so a watchdog could repair only
some of the cases. R16 promises correct answers and a rebuild for that fault, not self-repair, and nothing tested that.
`TestRegistryIsRebuiltAfterAMajorityRollback` now does, under load, and the registry's page lists the case. It changes no
epoch while the nodes may disagree, and nothing alarms on the disagreement itself.
