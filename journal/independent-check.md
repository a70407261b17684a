# The independent check

The review and the checker share no author with the code under test. The first round ran on one machine. The
[second round](#second-round) added separate machines and power loss, and covers the latest code.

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

Not exercised in this round: partitions, power loss, full disks, token scopes, most admin commands, memory bounds and speed.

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

## Second round

The checker now also runs against a deployed cluster. For P5 it sends pinned appends to every chain throughout, from one
long-lived client and from a new client per append. I also read the server and client diffs from cf6c063 to c676ba5, but only
parts of the command-line, deployment and simulation code, and not `internal/bench`.

### Separate machines

Every run had TLS, tokens and two data directories per server, and was deployed from `docs/` alone, without systemd.

| Commit | Faults | Separate checker | `record` and `check` |
| --- | --- | --- | --- |
| cf6c063 | The runbook under load, power loss, partitions, clock jumps, destroyed machines | 380,999 operations. 79 receipts had 4 copies (finding 2); nothing else | 666,732 operations, 9 recoveries, no violation |
| cf6c063 | One-way partitions, slow, lost and full disks, packet loss | Void for P1 to P3: my plan left a seal provisional, so the final listing was rightly `unavailable` | 246,617 operations, 6 recoveries, no violation |
| 5b63577 | The 20 faults of [docs/scale.md](../docs/scale.md#faults-on-real-machines) | 397,784 operations; below | 728,976 operations, 20 recoveries, no violation |
| c676ba5 | The same 20 faults | 390,628 operations; [finding 1 only](#the-repeat-on-c676ba5) | 736,173 operations, 20 recoveries, no violation |

c676ba5 adds five lines to the catalog rebuild. It was checked on one machine first.

| Promise | Assertions on 5b63577, separate machines | Assertions on c676ba5, one machine (seed 23) | Result |
| --- | --- | --- | --- |
| P1 | 173,901 receipts, 78,002 reads | 143,538 receipts, 75,131 reads | Held |
| P2 | 160,844 stored chunks, 15,968 `written` | 129,996 stored chunks, 14,795 `written` | Held |
| P3 | 23,507 `unwritten`, 1,054 `not_found`, 7.1 million entries of listings and `cat` | 22,303, 698, 8.3 million | Held, apart from the first checker error below |
| P4 | 56,547 requests in superseded epochs | 18,444 | Held |
| P5 | 90 recoveries of a probe after 15 faults, the slowest in 4.5 s | 104, the slowest in 4.9 s | Held |
| R4 | 55,620 keys and pinned appends | 29,486, without a full disk | **Finding 1** |

The checker's verdict on 5b63577 was FAIL, because of finding 1 and two errors of its own:

- It did not know the CLI's exit code for `no_space`, and recorded two refused puts as successes. It then reported one missing
  object, 8 false `not_found` answers and 270 incomplete listings. All 9 reports that it printed name those two objects, and 270
  fits the number of listings after that time. I did not fetch the record, so I could not check it again with the corrected checker.
- It took the probe that opens a client per append for one writer, and reported that `cat` reordered it twice across a clock jump.

It also used the planned times of the last five faults, which came about 5 s later, so its 30 recovery times for them prove
nothing. `check` had the actual times, and no pinned append around those faults took over 3.7 s.

### The repeat on c676ba5

A second model, which wrote neither the product nor the checker, repeated the run once with the corrected checker, the same fault
plan and seed 302, for 615 s. Both checkers got the actual fault times, to 0.1 s. [docs/scale.md](../docs/scale.md#faults-on-real-machines)
has this run's figures. `check` passed and `verify` found 9 replicas intact. **The separate checker's verdict was FAIL, for finding 1.**

| Promise | Assertions | Violations |
| --- | --- | --- |
| P1 | 169,074 receipts, 76,143 reads | 0 |
| P2 | 156,513 stored chunks, 15,296 `written` | 0 |
| P3 | 23,190 `unwritten`, 1,216 `not_found`, 6.3 million entries of listings and `cat` | 0 |
| P4 | 58,754 requests in superseded epochs: 51,131 got `wrong epoch`, and none was served | 0 |
| P5 | 120 recoveries of a probe after 20 faults, the slowest in 5.0 s; 10,793 later appends | 0 |
| R4 | 53,866 keys and pinned appends | **6** |

Six is a lower bound. The record has 8 keys that were `unavailable` while their chain was full and later got a receipt from that chain.
Two of those retries came within 15 s after a fault that can leave a seal provisional, when the checker accepts a second copy (R8)
on any chain, so those two are probably duplicates as well. None of the 12,550 keys had two receipts.

The power loss that was meant to interrupt the spare's repair came before the spare had joined, so it tested less than planned.

The checker's corrections were reviewed in the source. The old source was not kept, so the function sizes of the two binaries were
compared: they differ only where these changes and the new full-disk episode explain it.

| Correction | As strict? |
| --- | --- |
| Exit codes 13 and 14 are `no_space` and `data_lost`; an unknown code is no success | Yes. `no_space` is accepted only around a full disk, and the other two never |
| The probe with a new client per append is exempt from `cat`'s writer order | Yes. Each client is one writer, and writers are interleaved by the heads' clocks. The long-lived probe is still checked |
| A duplicate beside a full chain is reported under its own name | Yes; it still fails the run |

The review of c676ba5 had no finding: the rebuild skips only a locked extent whose rows are already in the new catalog. The
regression test fails without the five lines and passes with them.

### One machine

New kinds of episode: a directory that is mounted late and then has the only copy; directories unmounted while in use; kills during
repair; a restart beside a paused server and a paused registry node; a registry that returns last; a full disk.

| Seed | Commit | Variant | Operations | Episodes | Result |
| --- | --- | --- | --- | --- | --- |
| 11 | f6ec3f1 | TLS | 241,243 | 27 | Pass |
| 12 | b71d38d | TLS; each node runs cf6c063 until its first restart | 178,467 | 14 | Pass |
| 13 | 166c3d9 | Unmounts | 198,328 | 22 | Pass |
| 14 | b43d6a8 | Late mounts | 92,463 | | Void: the harness put back a disk that had been replaced, which needs an operator |
| 14 | c022002 | The same, with that corrected | 95,033 | 29 | Pass |
| 15, 16 | f2998c7 | TLS; registry returns last, paused registry node | 233,196 | 36 | Pass; slowest recovery 5.2 s |
| 17 | c022002 | TLS, `-race` | 151,803 | 15 | Pass |
| 18 | fb3c2c7 | TLS | 237,102 | 28 | Pass |
| 19 | 17137c5 | TLS | 179,310 | 21 | Pass |
| 21 | 5b63577 | TLS | 302,745 | 32 | Pass |
| 22, 24 | c676ba5 | TLS, a full disk | 386,371 | 10 | **Finding 1** for 61 and 17 keys; P1 to P5 held |
| 23 | c676ba5 | TLS | 320,866 | 34 | Pass |

On 5b63577 and c676ba5 I flipped one bit of an 8 MiB blob, and read 1 byte, 4 KiB and all of it through the Go client, the CLI and
HTTP. With the tail damaged, all 9 reads were right. With every replica damaged, all 9 failed: with `data_lost`, or, for the whole
blob over HTTP, with an aborted connection. The CLI and HTTP had by then sent a correct prefix.

### Findings

1. **A keyed append can be stored twice although absence is provable.** When the key's chain is full, the client stores the blob on
   another chain. If the full chain refuses even the redirect record, the call is `unavailable`, and a retry after space returns
   stores the blob again. No key had two receipts (9,224 keys, seed 24), and `cat` returns the blob once. Not fixed in c676ba5.
2. Receipts have 4 copies while a running server is replaced. The documents said 3 or 2.
3. Recovery retried a failed sync, and without direct I/O could then read pages that the device lacks. Found by review; fixed.
4. A restore that could not write its index kept one more segment per attempt. Found by review; fixed.
5. A failed TLS write could drop a frame without closing the connection. Found by review; fixed.
6. The time budget of P5 omitted the new proposer delays, and the 3 s that a hedge waits behind a paused registry node.
7. Seven points in the runbook and the `admin` commands, such as a repeated `add-chain` that failed.

I guessed that a repeated `declare-lost disk` would hit the new disk at the same path. It refuses a healthy disk.

### Changed tests

| Change | As strict? |
| --- | --- |
| The registry's client port is checked with gRPC, and must not answer HTTP (two tests) | Yes |
| "No process listens" fails early for a read; a new test requires a write to outlast the outage | Yes. The old expectation for writes contradicted P5 |
| Simulation: the operator's loops for a replacement and a new chain; formatting after an old backup | Yes; they change no check |
| Simulation: scans only the logs that an invariant concerns; the wire monitor follows a batch across writes | Yes |
| Simulation: no restart for a missing disk | Stricter |
| Simulation: a deletion that races with damage to the new copy fails with an I/O error | Yes; the run must still recover everything |
| New removal invariant: exempts a segment whose directory sync failed | Too wide at first; it now ends when the segment is read |
| New seal report invariant: exempts unfinished repair copies | Narrows only that new invariant. It trusts the store's own index to say what is unfinished |

Not exercised on separate machines: rotation of the authority, `declare-lost range`, moving the registry to other addresses, and the
systemd units.
