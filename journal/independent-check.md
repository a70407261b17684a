# The independent check

The review and the checker share no author with the code under test. The first round ran on one machine. The
[second round](#second-round) added separate machines and power loss. The [third round](#third-round) added full chains.
The [fourth round](#fourth-round) is the first whose checker is in the repository. The [fifth round](#fifth-round) added archive
disks, overload and slow links, and the [sixth](#sixth-round) log reuse, handovers and S3.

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

Not exercised in this check: partitions, power loss, full disks, token scopes, most admin commands, memory bounds and speed.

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
parts of the command-line, deployment and simulation code, and not `internal/ops/bench`.

### Separate machines

Every run had TLS, tokens and two data directories per server, and was deployed from `docs/` alone, without systemd.

| Commit | Faults | Separate checker | `record` and `check` |
| --- | --- | --- | --- |
| cf6c063 | The runbook under load, power loss, partitions, clock jumps, destroyed machines | 380,999 operations. 79 receipts had 4 copies (finding 2); nothing else | 666,732 operations, 9 recoveries, no violation |
| cf6c063 | One-way partitions, slow, lost and full disks, packet loss | Void for P1 to P3: my plan left a seal provisional, so the final listing was rightly `unavailable` | 246,617 operations, 6 recoveries, no violation |
| 5b63577 | 20 faults, most of them as in the third round | 397,784 operations; below | 728,976 operations, 20 recoveries, no violation |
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
plan and seed 302, for 615 s. Both checkers got the actual fault times, to 0.1 s.
`check` passed and `verify` found 9 replicas intact. **The separate checker's verdict was FAIL, for finding 1.**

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

## Third round

The earlier checker's source was lost, so a model that wrote none of the product wrote another, again outside the repository. It uses only
the public client, the CLI and HTTP, has its own CRC-64, and keeps its record. What is new:

- 1 to 4 clients race on one key, a few with other bytes. Many time out within 30 ms, are closed, or get SIGKILL. At the end 7 in 8 keys are
  repeated; the rest show whether a refusal stored anything.
- Stored copies are counted by reading every file of every chain. A second one needs a reason in the chain's history, such as a copy in an epoch with a
  provisional seal. My first rule, any provisional epoch near an attempt, excused 3 of 16 real duplicates.
- `copies` is compared with the projections, and each `no_space` with the chains that were full.
- It falsifies 16 answers per run. At first three of them could leave the record valid; with that corrected, it detects all 16 in each run on a5cb7d7 and 32c85a8.

**On 32c85a8 it passes on separate machines and on one machine.** It fails on a5cb7d7, as it must.

### Separate machines

One run on 32c85a8, with the 21 faults of [scale.md](scale.md#faults-on-real-machines) and their actual times. `check` passed
without any `hides_records` exemption, and the separate checker used none of its own.

| Promise | Assertions in 694,266 operations | Violations |
| --- | --- | --- |
| P1 | 311,813 receipts, 74,040 reads, 13,335 answers about objects | 0 |
| P2 | 229,477 stored chunks, 20,860 `written` | 0 |
| P3 | 31,159 `unwritten`, 4,760 `not_found`, 889,338 entries of listings and `cat` | 0 |
| P4 | 73,192 requests in superseded epochs: 67,863 got `wrong epoch`, the rest `unavailable` | 0 |
| P5 | 126 recoveries of a probe, the slowest in 5.2 s; 91,526 appends 15 s or more after a crash or network fault | 0 |
| R2, R3 | 319,421 values of `copies`, 7,608 reservations | 0 |
| R4 | 64,056 keys with one receipt and one copy at most, 5,519 of them with a full owner; 62,897 pinned appends; 57,356 keys answered at the end | 0 |

The spare had copied for 7 s, and lacked 1.6 GB, when it and the head lost power. Another interrupted repair did not happen: I omitted the runbook's
`--wait` and stopped the server 4.5 s after `declare-lost disk`, so `--format-only` refused, and the server was down at the next power loss.

### One machine

Each server had its own tmpfs. Mixed episodes are kills, pauses, registry outages, empty, old and corrupt disks, and full chains.

| Commit | Seed | Episodes | Operations | Result |
| --- | --- | --- | --- | --- |
| a5cb7d7 | 3 | 10 with full chains | 239,580 | **489 of 9,914 keys with a full owner stored twice**; finding 1 |
| A draft of 23409ee | 3 | The same | 239,377 | No second copy; findings 1, 2 and 4 |
| 1690fb5 | 5 | 20 mixed | 463,639 | Findings 1 and 2. Also a checker error: a reservation was rightly `unavailable` after an unknown outcome and `no_space` |
| cf6c063 upgraded to that draft, and to e690801 | 4 | 8 each | | Finding 3; then as in the last row |
| e690801 | 3, 6 | 19 with full chains | 426,744 | Pass |
| 32c85a8 | 3 | 10 with full chains | 349,616 | Pass; 14,967 keys with a full owner |
| 32c85a8 | 11, 12 | 40 mixed | 869,194 | Pass; 1 key with two receipts under a provisional seal (R8) |
| 32c85a8, `-race` | 13 | 9 mixed | 208,491 | Pass; 1 pinned append stored twice under a provisional seal |
| cf6c063 upgraded to 32c85a8 | 4 | 9, beside full chains | 605,719 | **Fails for the released version's defects**; below |

One more run is void: `dev` did not become ready, and the harness had discarded its output. It then started 20 times out of 20.

In the upgrade, half of the load used the Go client of cf6c063. While an old server ran, 129 of 11,239 keys with a full owner were stored twice, and 377 receipts
overstated `copies`. Afterwards 36 of 2,065 such keys that an old client sent were stored twice, and none of the 2,001 in the new client's own record. With competing bytes, the same defect
refused the eventual winner 40 times, and once left a refused blob stored. Every other assertion held, and no `no_space` was false.

On 32c85a8 I repeated the 18 reads of a damaged 8 MiB blob, with a new blob for each. The results were those of the second round.

### Findings

All were fixed before 32c85a8, except the last. The runs found 1 to 4, and review the rest.

1. The receipt of a redirected key counted the owner's members: 459 of 7,760 said 3 copies of a blob that had 2. The released version does that too.
2. A key that a competing append had just used for other bytes got `no_space` instead of `invalid_argument`.
3. During a rolling upgrade, 4,350 keyed appends got `no_space` although two chains had space.
4. With two members below 32 MiB, a seal's extension could not be copied, and the chain became read-only. That now needs another program to take their reserves too.
5. The fix for 4 let `verify` use the reserve without a bound.
6. A repair transfer could loop without progress on a damaged batch length.
7. A repeated key waited its whole timeout for the number of copies if its blob's chain was down.
8. A crash between a format and its `format-unchecked` marker skips the last-copy check.

### Changed tests

| Change | As strict? |
| --- | --- |
| The history checker counts stored copies; the simulation repeats failed keys and has seeds for full chains | Stricter. Those seeds replace 8% of the others |
| The client's tests of redirects | Yes, once the assertion on the owner's redirect was restored |
| `repaired_bytes` omits an unfinished batch, so `repair interrupted` no longer sees what a kill wastes | Not alone. A new test bounds that at the source and requires each stored batch to be fetched once. Accepted |
| A lost chain over HTTP; damage to an empty catalog table; a listener's port; the edited mutants | Yes |
| Simulation: damage to a restored copy before its directory is synced also makes the old copy's deletion fail | The harness was wrong: the bit flipped after the server had verified the copy. Slightly narrower: those batches are exempt from the deletion invariant until the process restarts. The run must still recover them. Accepted |

Not exercised in this check: `cat --follow`, token scopes, adding a chain, replacing a running server, and XFS.

## Fourth round

The third checker was lost like the one before it. Its successor is [test/independent](../test/independent/README.md), again by an
author who wrote none of the product. What is new:

- Competing keyed appends, puts and writes have equal sizes and equal CRC-64 values, and `get --overwrite` meets such a local file.
- One episode crashes a whole chain just after a receipt, and flips a bit in another block of that blob on each member. Under load the next batch
  records the commit within milliseconds. So the episode stops the members, and resumes them and tries again until the blob ends all three logs.
  That took 1 to 4 attempts in the runs on b6cd9d4 below.
- `cat` is checked against real-time order across writers, which includes sequential `append` commands.
- A second copy of a key is excused by the injected faults alone. The product's projections and log messages play no part.
- Unit tests give each verdict constructed invalid histories. They replace the falsified answers of earlier rounds.

### It fails on b6cd9d4

Three runs with a pause of each head, a crash after a receipt and a kill, built against the Go client of b6cd9d4:

| Violation | Seed 1 | Seed 2 | Seed 3 |
| --- | ---: | ---: | ---: |
| Pairs of different payloads with one key's receipt | 474 | 326 | 487 |
| A put of other bytes succeeded | 124 | 73 | 162 |
| `get --overwrite` kept other bytes | 35 | 31 | 43 |
| The blob of the crash was lost | 1 | 1 | 1 |
| `cat` reordered blobs | 18 | 25 | 27 |
| Of those, sequential `append` commands | 4 | 6 | 0 |

### With those fixed

One machine, with data on a tmpfs, so no run lost unsynced writes.

| Code | Seed | Variant | Operations | Episodes | Slowest probe | Result |
| --- | --- | --- | ---: | ---: | ---: | --- |
| 86f0bb5 | 1 | 2 chains | 73,489 | 12 | 1.1 s | Pass, before the order across writers was checked |
| 86f0bb5 | 2 | 2 chains, TLS, 2 disks | 61,516 | 12 | 1.8 s | **Finding 1**, 4 times |
| f9d9cd2 | 3 | 1 chain, 2 disks | 314,829 | 32 | 1.1 s | Pass |
| f9d9cd2 | 4 | 3 chains, TLS | 345,708 | 32 | 1.3 s | **Finding 1**, 6 times |

P1 to P5 and every other verdict held in all four. No key or pinned append was stored twice.

### Findings

1. **`cat` can return a blob after one that was sent later than its receipt.** A writer's append waits at a paused head, and its next
   one is acknowledged at once by another chain. `cat` keeps the writer's order by delaying the second blob to the time of the first, behind
   other writers' later blobs. An HTTP server is one writer, so one user's stalled append reorders another user's sequential requests.
   I traced two of the ten cases to this cause. Two others are only 2 and 5 ms apart, and involve concurrent writes of one client.
2. The commands of b6cd9d4 answer `data_lost` for an object whose manifest has version 2.

### Wrong guesses

- I first exempted different writers from the order of `cat`, apart from sequential commands. Finding 1 was already in the record of seed 2,
  and showed only when I added the assertion.
- I parsed the epoch in a file name as decimal. From epoch 10 on, the crash episode then searched the wrong chain.
- I first ran the current Go client against b6cd9d4. That hides the defects of the old client, and gave finding 2.

## Fifth round

Archive disks, the disk scheduler, reads before the tail, admission and the client's flow control were new. The checker's author again wrote
none of them. The checker gained nine episodes, a `burst` command and a verdict for R18. The review of changed tests is in
[bugs.md](bugs.md#tests-that-changed-with-archive-disks-and-flow-control).

### Separate machines

Six 2-core servers in 2 chains, 3 registry machines and 2 load machines, with TLS. Each server had a log volume of 299 MiB, 3 archive
directories, packs of 8 MiB and segments of 2 MiB. Over 2 GB passed through each log volume. The log and one archive disk were ext4 images on the
volume that loses power, and were shut down without a flush. The other two were directories on that volume, where any sync also saves renames.

A script watched each server's files, stopped it in the chosen phase, and listed them before and after the power loss:

| Phase, in the run on 12cfdd6 | Power loss of | Evidence |
| --- | --- | --- |
| A pack is being written | A head; a chain; a chain under overload on capped disks; all servers and the registry | A `.pack.tmp` on each, except on one chain in the last case |
| A pack has its name | A tail; a chain | 4 segments duplicated the new pack |
| Its segments are being deleted | A chain | 1 to 4 segments before, and 5 again afterwards |
| An archive disk is being rebuilt | Its server; its chain | 5 of 30 and 5 of 68 packs had returned |
| A log disk is being rebuilt | Its chain; its server | 90 kB of a 1.7 MB catalog; the first segment |

The other faults were two partitions, one of them one-way, a 2 s pause of a tail, and three overloads of 2,048 concurrent appends. All servers paused
for 4 s in one overload. Disks were capped at 30 MiB/s for 82 s, which excused nothing, and one load machine at 8 Mbit/s and 100 ms for 25 s.

| Verdict | Assertions on 12cfdd6, 752,187 operations | Violations |
| --- | --- | --- |
| P1 | 302,986 | 0 |
| P2 | 1,027,054 | 0 |
| P3 | 53 million | 0 |
| P4 | 59,423 | 0 |
| P5 | 95,345; 7 recoveries of a probe were undecided | 0 |
| R18 | 36,228, beside 64 scans and `verify` on capped disks, and 48 slow HTTP clients | 0 |
| Receipts, objects, `cat`, errors | 3.1 million | 0 |
| Retries | 85,170, none excused | 0 |

R17 has no verdict of its own, since peers can hide a loss. In the listings, no log range vanished from a server, except up to 1 MiB at the
end of a log on two servers under overload, presumably unsynced writes. Afterwards both chains were healthy, `verify` found 6 replicas intact,
and the 258 and 331 packs of the chains had the same SHA-256 on all members.

- No Go or CLI request of the steady load failed. 579 HTTP requests did; in the first run, those that I inspected fell in the outages of their server.
- In the overload on capped disks with a power loss, 30 of 3,779 appends failed, and the slowest took 28.7 s. On the capped link one took 22.7 s.
  P5 allows that during a fault. Three `cat` calls on capped disks exceeded the checker's 30 s.
- The report's slowest probe, 14.6 s, is measured from the end of the scans, and includes the next power loss. That chain gave both probes a receipt within 3 s of its restart.

An earlier run, on the product code from just before 3a8fcbc, had the same kinds of fault and 810,255 operations. Its slowest probe took 1.5 s. **Its first check failed P1, P2 and
`cat` for 6 appends:** I had started the read-back while the other load machine was still sending them. A second read-back of the same cluster
passed every verdict. The checker now reports an early read-back.

### One machine

| Code | Seed | Variant, all with TLS | Operations | Episodes | Result |
| --- | --- | --- | ---: | ---: | --- |
| Just before 3a8fcbc | 1 | 3 archive disks | 149,442 | 22 | Pass |
| 491c817 | 2 | 2 log and 2 archive disks, mostly the new episodes | 245,413 | 39 | Pass |
| 12cfdd6 | 3 | 3 archive disks | 124,125 | 22 | Pass |

Not exercised: hard disks, a hung or full archive disk, damaged packs on separate machines, and an upgrade.

## Sixth round

Log reuse, io_uring, slot handovers, bundles and S3 were new, and the checker's author wrote none of them. No run found a violation. The review of
changed tests is in [bugs.md](bugs.md#tests-that-changed-with-log-reuse-and-handovers).

| New promise | Check |
| --- | --- |
| A key has one receipt across handovers | The verdict `handover`, which no fault excuses. Four episodes close a chain; three of them interrupt it just after the epoch that freezes its slots |
| A name stays write-once, found and listed once | `objects` and `P3`, which now also count an object that only a get has shown |
| Puts work after a handover | `P5` covers puts |
| S3 has the same objects | A third of the requests for objects use it, with multipart uploads and pages of 10 entries |
| One put with `If-None-Match: *` succeeds | `objects`, over HTTP and S3 |
| Reused log space and bundles lose nothing | `P1` and `P2`, with crashes in those states |

Each new assertion rejects a constructed history. A build whose new owner asks no earlier one failed `P3`, `retries` and `handover` after one handover.

### Separate machines

The product was that of 4901007, with TLS, on nine 2-core servers, 3 registry machines and 2 load machines. Segments had 4 MiB and packs 8 MiB.
Chain 0 had archive disks. Chain 1 had one disk, so it wrote through io_uring over zeros. Both had their log in an ext4 image on the volume that loses power.
Chain 2 had archive directories directly on that volume, which keeps direct writes. The faults took 10 minutes, and the chains stored 6.2 GB.

There were 19 power losses: 6 of one server, 12 of a chain, and one of all servers and the registry. A script stopped each server in the chosen phase, and listed its files.

| Phase | Power loss of | Evidence |
| --- | --- | --- |
| A pack is being written | A head\*; a tail; chain 0, twice (once\*) | A `.pack.tmp` on each |
| A segment is being recycled | Chain 0 | A spare file without a footer on each member, which the power loss removed |
| A recycled segment is being overwritten | Chain 0 under overload on capped disks; all servers | The live segment's footer named about 4 MB of old content, on 2 of 3 members, and on all 6 with archive disks |
| The same, without a stop | Chain 2's head; chain 2, twice (once under overload) | That footer at the restart, on 1, 3 and 1 members |
| Zeros are being overwritten | A tail\*; a head; chain 1, twice (once\*) | The live segment had the footer of a file of zeros on each |
| An archive disk is being rebuilt | Its server; chain 0; chain 2 | 4 of 34, 4 of 77 and 4 of 66 packs had returned |
| Slots are frozen and not yet published | Chain 0\*; all servers | Each member of the old owner had the epoch with the grants, and a map without them. One member lost that epoch |
| The log disks are full | Chain 1 | It owned no slots then, so no handover followed. The repeats below have one |

\* These five lost no direct write; see the wrong guess below.

Four more handovers ran during a partition of the old owner's head, a 4 s pause of all servers under overload, slow and lossy links, and an 8 s pause of a recipient.
Each chain gave all its slots away twice. The other faults were a one-way partition and the partition of a whole earlier owner.

| Verdict | Assertions, 1,491,287 operations | Violations |
| --- | --- | --- |
| P1 | 612,168 | 0 |
| P2 | 1,902,704 | 0 |
| P3 | 169 million | 0 |
| P4 | 175,161 | 0 |
| P5 | 218,045; the slowest probe took 5.4 s | 0 |
| R18 | 9,391 | 0 |
| Retries | 402,255, none excused | 0 |
| Handover | 11,107 | 0 |
| Objects | 202,509 | 0 |
| Receipts, `cat`, errors | 5.2 million | 0 |

Afterwards all chains were healthy, and `verify` found 9 replicas intact. Two load processes replaced three others for the last minutes, so 183 pairs of a probe and a fault were undecided.
Apart from calls with a short timeout, 2 appends of the Go client failed as `unavailable` during faults. 656 pinned appends got `no_space` from the full chain. 535 HTTP and S3 requests
failed; those have no second server to try.

**Wrong guess:** that an ext4 image which is shut down without a journal flush loses its unsynced direct writes. The shutdown itself sends one cache flush.
A control block, written without a sync before each power loss, survived the first five. I then cut the loop device's size before the shutdown, which rejects that flush,
and the block was lost every time. The fifth round had no such control, so its log probably kept its direct writes too.

### Repeats after the last fixes

Two shorter runs had the same layout with one load machine. Every stop hit its phase, and every power loss of an image lost the control block.

| | fb674bc | 9b064a8 |
| --- | --- | --- |
| Time under load | 350 s | 225 s |
| Operations | 623,314 | 376,019 |
| Power losses, one of them of all servers and the registry | 11 | 8 |
| Of those, while a pack was written; while a segment was recycled; in an overwrite of zeros | 1; 1; 2 | 1; 1; 1 |
| While an archive disk was rebuilt, with an unfinished pack | 3, at 4 of 19, 37 and 45 packs | 2, at 4 of 26 and 32 packs |
| Between the freeze and the publication of slots | 3, one of a full chain | 2, one of a full chain |
| Other faults | A partition during a handover; overloads; a pause of all | 30 ms of delay on every server, with an overload, a handover, a partition and a pause of all |
| Slowest probe, which waited for space on the full chain | 12.2 s | 6.9 s |
| Violations; excused duplicates | 0; 0 | 0; 0 |

`verify` found all 9 replicas intact after both. On fb674bc one server restarted in its rebuild before its peers, and logged that an unused pack had
the only valid copy. It restored the range from that file.

### One machine

| Code | Variant | Operations | Faults | Result |
| --- | --- | ---: | ---: | --- |
| Just before 7e476ea | 3 chains with archive disks on ext4, TLS, S3, 6 handovers | 173,585 | 41 | Pass |
| The same | 3 chains that fill up in turn, 4 handovers, 4 crashes | 230,906 | | Pass |
| 6c9f45c, then 8000408 | One chain to epoch 425, with empty and old disks. Each server ended with a bundle | 339,110 | 255 | Pass |

Not exercised: hard disks, XFS, bundles under power loss, a rolling upgrade, S3 copies and presigned URLs.
