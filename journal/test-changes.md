# Tests and promises that changed after 785233b

A model that wrote none of these changes read the difference from 785233b to c1fcc14 of every test, checker, mutant and CI script that existed
at 785233b, and of the guarantees and the README's promises. `benchmarks/` is unchanged. Changes that only follow a new signature or text are left out.

It did not read new test files, new top-level tests in old files, or the known bugs' scripts. Of the simulation's new files it read only the excuses for P4 and P5, and the waivers.
It ran no mutants. Verdicts are from reading, unless a run is stated.

No seed was removed or replaced, and no scenario's load, duration or numeric target changed. A seed's schedule changes with the code,
so a regression seed may no longer reach its case. That was not checked.

## Weaker, and restored

The simulation restarted the 15 s of its old clients' probes whenever a disk awaited a format, even if no seal waited for it.
In that case they count from the last fault again. With that, the package's tests passed, as did 300 new seeds from 16500000.

## Weaker, with a reason

| Test | Change | Reason |
| --- | --- | --- |
| `TestTwoMembersRestartWithOldDisksWhileTheCurrentOneIsDown`, `TestOnlyCompleteMemberDiesDuringRepair` | A pinned probe without an answer is replaced after 2 s. A plain probe and one after the restart are new | Its retry needs a proof of absence. That breaks P5 ([reply-1](bugs/reply-1.md)) |
| Simulation, P5 | Keyed and pinned appends on a chain whose provisional seal waits for the operator have 15 s from that action. Before it, a new client with a timeout of 1 s probes every chain. The old clients' probes count from the action | The same |
| Simulation, convergence | The operator also declares replaced disks lost and waives lost epochs | Servers no longer assume these losses ([runbook-14](bugs/runbook-14.md), [runbook-18](bugs/runbook-18.md)). Every receipt is still read back |
| Simulation, packs | A new pack may have the invalid blocks that its source had from a fault, and may end at a declared loss | Repair now copies partial packs ([storage-1](bugs/storage-1.md)). Every other block must be exact |
| Simulation, `copies` | An intact record in a salvaged batch counts, as does a pack with a damaged summary | Those copies are readable ([seed-5](bugs/seed-5.md), [seed-9](bugs/seed-9.md)) |
| Simulation, disks | A hung or slow device delays no cached read | The real call does not block ([K14](bugs/K14.md), [K24](bugs/K24.md)) |
| `TestCombinedFaultsWithPacks` | A lookup may miss a record in a range that the store itself reports as partial | No server takes that miss for proof ([repair-3](bugs/repair-3.md)). The old check fails in seeds 1585 and 4283 of 0 to 8999 |
| Scenarios with the race detector | Peak memory is only logged | It includes the detector's ([ci-5](bugs/ci-5.md)). The ordinary run keeps the limit |
| CI | Fewer packages run at once, and `test/cluster` and `test/independent` run alone. `go test ./...` omits their fault tests | Their limits need processor time. CI runs them with the same limits, but no longer meets [K20](bugs/K20.md) by chance |
| CI's timeout for an ordinary package | 60 minutes instead of 10 | The simulation needs over 10 on two cores ([object-5](bugs/object-5.md)). No test's own limit changed |
| `TestChainGoesOnWithoutAServerWhoseCertificateIsUnusable` | The tail has 15 s to leave its chain | Other members can answer first. The head must still be gone by the first receipt |
| `TestStalledWritersHoldTheirBytesAndResume` | After the memory check, waiting writers send 16 KiB per transfer | On busy processors the last one exceeded the stall timeout |
| `TestDiskIsAddedLostAndRepaired` | "2 complete copies" is checked only if repair has not begun | It raced with repair. A rule script checks it with repair blocked |
| `TestRecoveryReadsNoCompleteLog`, `TestLostLogDiskCostsOnlyUnarchivedData` | Files may be opened in the background, and a pack is read three times instead of twice. The store's fixture waits for that | The new check of the files ([runbook-3](bugs/runbook-3.md)). The start may not wait for it |
| `TestIdentityHasVersion2BeforeTheFirstPack` | The archive disk needs version 3 only after the recycling | Only log disks have recycled files ([ci-2](bugs/ci-2.md)) |
| `TestLoadCachesOnlyItsRanges` | Skipped without `RWF_NOWAIT` | Nothing counts as cached there (K24) |
| `TestR12MemberLearnsTheWatermarkFromABatch`, `TestR10SealedMiddleReportsEveryRecordThatCanStillCommit`, `TestR12SurvivorWithDamageAboveItsWatermarkLeavesTheSealProvisional` | A read or receipt comes a batch later, or not before the seal | It needs a commit record ([record-1](bugs/record-1.md)) |
| The mutant "A server with several disks writes through io_uring" | Replaced by one that unlocks the thread. No mutant covers the limit to one disk | Its test now passes with io_uring ([K15](bugs/K15.md)) |
| Four mutants, of the epoch, the seal, a rebuild and a keyed lookup | Each has one more edit, so the first alone may survive | A new guard covers the same fault |

## As strict, or stricter

| Test | Verdict |
| --- | --- |
| History checker, independent checker, simulation | Stricter. No fault excuses a second copy of a key or a pinned append. A later append that takes over 15 s, or a chain that stays full, breaks P5 |
| Simulation, rollbacks and forks | Stricter. An excuse covers one chain or epoch instead of the run, and the other chains are read back |
| Simulation, corrupted packs, leftover segments, comparisons | Stricter. Only the damaged blocks are excused, leftovers must be reclaimed, and a comparison's `copies` is checked. Faults no longer spare the last witness |
| Probes of each chain, full-disk tests | As strict. A pinned append now skips a full chain, so they check where it went. `TestFullChainPassesBlobsOnAndKeepsServing` excuses no failure |
| Scripts of merges and seals | As strict. They flip two bits, since one is now corrected, and remove the commit records or block salvage to reach their old state |
| The scripts of R7 | Stricter. Each runs before the commit and before its record |
| `TestFormatKeepsADiskThatOnlyAnUnreadableIdentityLists`, `TestReopenedDiskIsMergedWithOneThatWasFormattedWithoutIt` | Stricter. The old disk stays missing until it is declared lost |
| Interrupted formats, the merger's end, filter classes, `compare` with derived names, `sync` beside an unreadable directory, a late S3 error, spares in `admin` | As strict. They expected behavior that was a bug, and now expect its fix exactly |
| `TestHungArchiveDiskDoesNotStopARebuild`, `TestServerOutlivesTheDiskOfItsCatalog` | As strict. The fault now always takes effect |
| `TestCoordinatorPlansAHandover`, the storage model's queries | As strict for every old case. The model does not draw the new filter by name |
| Other mutant edits | They follow the code. One of R17 names a new test |

## Promises

The text of P1 to P5 is unchanged.

- **Weaker:** new keys and pinned retries wait while absence is unprovable (P5, R12), where they were stored twice. The exceptions to P5 also list slow links and repair, which are open bugs.
  Its budget is 14.5 s instead of 14.3. A read can get `unavailable` for a commit record (R1). A retry's `copies` may omit a member (R4).
  A new chain does not wait for an older one that has never started (R8).
- **Now stated, and true before:** long reads use other members (R7), a slow member is removed only after 10 s, a waiver lets names take other bytes, `--insecure`, and a rollback before a one-member epoch (R16).
- **Stronger:** a receipt follows a commit record (R1), keyed and pinned appends are stored once, running servers skip a hung registry node within the budget, more lost bytes can be restored,
  a final seal needs a member's report or a waiver (R12), and a replaced server needs three complete copies (R14).

Outside the guarantees, uploads need `--assume-closed` for files with hidden writers, a gateway takes about 20 repeated uploads of old objects instead of 200,
and the first handover can wait a day for old clients. The macOS service still restarts after exit codes 2 and 5.

## After c1fcc14

Another model read the changed lines of tests and checkers up to e3cf807, and accepted them. The check of R2 counts an intact record in a partly damaged pack ([seed-12](bugs/seed-12.md));
it does not prove that the server can locate it. Go's timeout per package is 60 minutes ([object-5](bugs/object-5.md)). One mutant has a new, direct test, because a second source of its batches let it survive.

## After be346cd

Other models read each changed test. They judged the replacements of [ci-6](bugs/ci-6.md), [ci-8](bugs/ci-8.md), [ci-9](bugs/ci-9.md) and [ci-20](bugs/ci-20.md), and the edited mutants, to be as strict. These are weaker:

| Test | Change |
| --- | --- |
| `TestLackOfDescriptorsAtEachOpenLeavesTheCatalogUsable` | One read may return the injected error if no insertion did ([ci-7](bugs/ci-7.md)) |
| `TestStalledReadersDelayNoOtherAndResume` | With the race detector only, 12 requests arrive together instead of 20 ([ci-21](bugs/ci-21.md)) |
| The case "no intact peer" of `verify` | It expects `unavailable` if the chain lists no loss ([probation-2](bugs/probation-2.md)). New cases cover real losses |

The test of [link-2](bugs/link-2.md) was removed with its fix. `TestFailedStoreOfAMapAndItsListIsRetried` covers only the failure of both writes.

## After 2f5e6884

A model that wrote none of these changes read the difference of every test, checker, script and mutant that existed at 2f5e6884. Verdicts are from reading, unless a run is stated.
No seed was removed, and no scenario's load, duration or numeric target changed. These were weaker, and are restored:

| Test | What had happened |
| --- | --- |
| Five tests in internal/storage and test/admin | New test files had replaced theirs. core-5, input-4, storage-10, local-1, registry-2 and runbook-1 name them. All five still pass |
| Old and remounted disks, in the simulation, `TestCombinedFaults` and the scripts of R4, R12 and R17 | `Restore` had become a copy, which its [stamps](stamps.md) reveal, so no test rolled a server back unnoticed. The scripts use an image of the device again, as do 3 of 4 seeds of the simulation and 4 of 5 of `TestCombinedFaults` |
| `TestPackIsCompletedFromSegmentsThatLackOneBatch` | It got more damage after it had failed. The original damage shows a bug that 2f5e6884 has too ([unpack-2](bugs/unpack-2.md)), and has its own tests now |
| `requireSuccess` in test/cli | It accepted the warning of an empty result beside any output |
| The lookup in a waived pack without its digest | The case without a record had been dropped |
| The mutant "A retry does not wait for its first attempt" | It no longer applied |

These are weaker, with a reason:

| Test | Change | Reason |
| --- | --- | --- |
| Four subtests of `sync`: several markers, another literal marker, a later wildcard marker, and the state of a finished run | Their second tree contained the whole first run, and was refused by its marker's time. It now counts as that run with late files | [A run is its content](run-identity.md). Every tree that lacks or changes a listed file is still refused, with the same four kinds of marker option |
| `sync`, another run during the last pass | It no longer notices a concurrent `put -r` of an equal marker | Times do not count, and `put -r` writes anywhere |
| The lookup of a waived gap whose record a peer has | It returned the record. Now the name is absent, with the flag, until an epoch has ended the waiver, and no server returns it before | [Rule 4 of waivers](waivers.md) |
| Simulation, after the waiver of an epoch | A write or a query of a size may get a flagged `data_lost`. A read that gets it must still qualify as `unwritten` | No waiver applies to byte ranges |
| Simulation, the end of a pack | It may lie anywhere in a declared range that has a destroyed batch | No rule promises equal ends, and 2f5e6884 fails the old check too ([seed-21](bugs/seed-21.md)). The content of every pack is still checked |
| The history's `Cat` and `ListChunks` | They accept a flagged result, so they would not notice a flag without a waiver | The checker still finds any omitted blob, and the independent check uses the default |
| Old logs with a header that is lost in every copy | The next 10 MiB are `data_lost`, where they were readable | [storage-6](bugs/storage-6.md) |
| `TestAppendMovesAndReturns` | The second connection must be closed after 40 s, not 10 | Closing it early caused the reconnections after a fault. The short timeout has its own test |
| The intact registry node beside two damaged ones | It must preserve its database, not serve it | [quorum-8](bugs/quorum-8.md). The old test was expected to fail |

The other changes are as strict or stricter. They follow a signature, expect `data_lost` where a waiver gave `not_found` or `unwritten`, or left with their mechanism:
the scopes and versions of waivers, the reservations of `sync`, fsspec's streams and mmap cache, and the code for releases before 2f5e6884, which are now refused.
So the files of scope-1, scope-3, waiver-3, migrate-5, partial-2, quorum-6, reply-5, runbook-8 and upgrade-12 name tests that no longer exist.

Each fixed bug that lost data, answered wrongly or leaked has a file in [bugs/](bugs/) and a test. K8, K17, K19 and upload-7 are limits in the manual, and only K8 keeps its script.
The test of [catalog-2](bugs/catalog-2.md) cannot fail without its fix until Pebble has a newer format. The reviewing model ran 51 mutants, 7 of them new, which undo a fix, had been edited, or name a restored test. All were killed.
With the images of devices, 1,660 new seeds of the simulation passed, as did 3,000 of each test of combined faults.

## After 8e288490

These had become weaker with the persist marks and the mirror, and are restored:

| Test | What had happened | Now |
| --- | --- | --- |
| Rule scripts | Each log format had 5 seeds | 10. A larger garbage allowance and a cache of decoded projections saved a third of each seed's CPU, so the package costs about 1.3 times as much |
| Simulation, loss of an unacknowledged batch below a mark | The run ended, in 1 of 150 seeds | An operator may declare exactly that range, and every receipt is read back. Only that batch's records, its segment and the waits for the declaration are excused |
| Two batches on a slow link | The first batch was held for 50 ms | No delay. Of a head, only the egress is slow, so both requests arrive |
| [K25](bugs/K25.md) | Only the mechanism was tested | The latency script is back among the slow known bugs, and must pass. It was not run |
| Restore, a late upload into a declared range | It was excused | It must become readable within 60 s |
| Probes after the faults | A client with an older map probed another chain | The receipt must come from the probed chain |

The check of R17 was [replaced](bugs/seed-unnamed-segment.md), and [three checks of a restore](mirror-acceptance.md#what-the-seeds-found) accept one more case each.

A second reader, a model that wrote none of them, read the difference of every test, checker, script and mutant. No seed was removed, and no limit that existed at 8e288490 was raised. It restored these:

| Test | What had happened | Now |
| --- | --- | --- |
| Three scripts of R7 in which a member must wait | They ran only without marks, although epochs with marks still have that wait | They also run with marks and two members, and with a restarted head among three. Each path has a mutant |
| Two batches on a slow head | Its ingress stayed fast | The whole link is slow once both requests have arrived |
| `ReadRanges` at a server of v0.5 | The fallback had no test | It has one, and a mutant |

These accept more than before, with a reason:

| Test | Change | Reason |
| --- | --- | --- |
| Simulation, after a restore | A write to a lost range may get `written` if that then reads as the receipt. The waiver is repeated once after a late upload. A gap's length counts as a watermark | [Late uploads](mirror-acceptance.md#what-the-seeds-found) |
| Simulation, after the loss of a marked batch | `data_lost` is accepted for its records, their keys and a `cat` of their prefix, and for a subscriber until the declaration. A flagged listing may omit them unless a receipt or a read has shown them | Those runs ended at the loss before, so every check is new. Each receipt is read back |
| `TestRestartOfAFleetCostsFewDialsAndConnections`, which is new | **Its limit rose from 180 to 200 dials**, and the old one fails with 185 | [The search became faster](fleet-restart.md). At 430 to 480 ms it still exceeds 180, and at 520 ms it misses the 9 s of the other test |
| Two scripts of R7, with marks | They expect `unwritten` or the data instead of `unavailable` | [Members now know the answer](member-reads.md) |

The reader itself wrote the cases of keys, subscribers and waived streams after a marked loss, so those have had no second reader. It also added `TestSeedsWithALostMarkedBatch`, whose fault found [lost-part-1](bugs/lost-part-1.md).
The script of K25 is skipped, not failed, if its setup fails. The other changes are as strict: they follow a signature or moved code.

## The whole difference from 2f5e6884

A model that wrote none of the product read every changed line of the tests, checkers, scenarios, scripts, mutants and CI scripts that existed at 2f5e6884, and the history checker.
It also read the simulation's checks of marks and restores, and the changes of code and tests from ce54bec6 to 25c85664, apart from mutants, benchmarks and reverted prototypes.
It found no way in those to lose data or answer wrongly. Verdicts are from reading, unless a run is stated.
It did not read the other test files that were added between 2f5e6884 and ce54bec6, or the bodies of deleted scripts. It ran no mutant.

Of 1,475 test functions, 27 no longer have their name. Each has a successor, or left with its mechanism: the scopes and versions of waivers, the reservations of `sync`, the limit of io_uring to one disk,
or the code for releases before 2f5e6884. The gate runs all others. The mutants moved to `.ci/run-extended`. Seven are gone: three for old servers, three for the old R7, and one for stripes.

### Restored or narrowed

| Test | What had happened | Now |
| --- | --- | --- |
| Simulation, after a lost marked batch | Any operation could get `data_lost` until 15 s after the declaration, and with the flag at any time. A read could get it at any time without the flag | A reservation or a plain append may not, unless it repeats a lost record. After those 15 s, only the lost records and flagged byte ranges may |
| Simulation, the repeated waiver after a restore | Any mirrored batch in a declared range allowed it | Only one that was uploaded after the waivers began. None of 600 new seeds reached that case |
| Simulation, `has_unidentified_loss` | The history checker accepted the flag without a loss | A run that has destroyed no batch and declared no loss fails if an answer has it |
| `TestSuccessorThatReconnectsInMidBatchGetsAllOfIt` | It had lost its check of the durable offset | It checks that again, and that none precedes the last piece |
| `TestEarlierReleaseCannotUndoRevocations` | No test still sent the heartbeat or the seal of an older server | It expects the refusal of both |
| [K25](bugs/K25.md) | Its script was skipped if its setup failed | That is a failure. It was not run, since it needs over 20 GB |

The product passed all that ran: the default seeds, 1,080 new ones of the profiles with a lost marked batch, and 600 of restores.
Of 1,000 new seeds of `TestSeeds`, 9260200387 failed an unchanged check: two retries of a key took 15.9 and 20.5 s on hard archive disks. It resembles [seed-7](bugs/seed-7.md), and was not diagnosed.

### Still weaker than at 2f5e6884

The sections above have the cases that follow from waivers, runs, old logs and the new R7. The others are:

| Test | Change | Reason |
| --- | --- | --- |
| Simulation, and one script of R11 | A destroyed, unacknowledged batch below a mark may read `data_lost`, and proofs of absence may wait for its declaration. The simulation allows that wait whether or not the header is lost | The [mark's accepted cost](persist-mark.md). Every receipt is read back |
| Simulation, streams | A part of such a batch may be stored again. Without a spool, a read may end there, after every acknowledged frame | [lost-part-1](bugs/lost-part-1.md) |
| Simulation, restores | A write to a lost range may get `written` if the range then reads as its receipt. A gap's length counts as a watermark | The first is P2. The check of each upload covers the second |
| Simulation, R17 | A task may delete the segment whose directory sync has failed for it. With several log disks, it is identified by its parent | [That segment was never held](bugs/seed-unnamed-segment.md) |
| Simulation, the end of a pack | Anywhere in a declared range | [seed-21](bugs/seed-21.md) |
| `TestTwoOfThreeKilledMembersRestart` | A pinned probe is replaced after 2 s | [ci-31](bugs/ci-31.md). The old probe met the open bug reply-1 |
| `TestP5AnyMemberThatDelaysAReceiptBehindTwoBatchesIsRemoved` | With marks the member may stay, if no gap between receipts exceeds P5 | No receipt then waits for the second batch |
| `TestHeldWriteIsSentOnceAndHeldReadToTwoMembers`, `TestAppendMovesAndReturns` | A held read is sent twice. An idle connection closes after 40 s | [Reads avoid a stalled tail](member-reads.md), and [connections stay open](recovery-storm.md) |
| `TestP5MemberWithoutDirectStreamsDelaysNoCommit` | A refused stream may be requested again | Only releases before 2f5e6884 refused one |
| Scenarios `overload full-queue` and `pause-near-timeout`, and the drawn fault durations | The first sets the old failure timeout of 5 s. The second pauses around 3 s, and the third has one more class there | [The default is 3 s](failure-timeout.md) |
| K17, K19, upload-7, audit2-2 | They have no script | They are limits in the manual |

### Two waits in the tests of storage

Both causes are confirmed by runs. Without its `synctest.Wait`, `TestReadCachedReturnsOnlyVisibleVerifiedBytes` often has over 2% misses.
`TestListingsNeedOnlyTheCatalog` did not fail in 507 runs without its wait, and a first trace showed no read at 1 s, so that cause looked wrong.
But a disk's monitor reads the identity file every 250 ms while the disk is active, and in about 2,800 runs it made a fourth read 4 times, at the instant at which the test resumes.

### Promises

The text of P1 to P5 is unchanged, and no rule of 2f5e6884 was lost. R1, R4, R7, R8, R11, R15 and R19 changed as the designs of marks, streams, member reads, waivers and versions require.
R30 is narrower than its design: a late copy is compared only with the last 16,384 parts. The manual was corrected where it overstated R16, and where it understated what a waiver and a lost header cost.

## After 0e7f4830

### Python

`test_follower_does_not_end_silently` sends SIGQUIT instead of SIGTERM, which [the child now ignores](bugs/public-python-service-stop-loses-frames.md). Both of its signals must still raise an error.
`check_signals_to_every_process` requires the right results under SIGTERM.

### Streams

These follow [the spool's version 2](spool-damage.md) and [the amended R30](skipping-lost-frames.md).

| Test | Change, and why it is as strict |
| --- | --- |
| `TestFixtureOfVersion1Opens` | Now `TestWriterMatchesTheFixtures`, for version 2, and `TestFixturesOfEachVersionOpenAndContinue`, in which the unchanged fixture of version 1 must open whole and continue |
| `TestPowerLossKeepsAPrefixOfWholeFrames` | It uses the new reader, and also forbids any report of damage |
| `TestDamagedSpoolIsReported` | Any flip had to fail the start. `TestSpoolGivesUpOnlyDamagedFrames` also flips the last sync, truncates and deletes. Each frame must be read, or named by `data lost` |
| The files of a drained spool, in `spooling_test.go`, `test/cli/frames_test.go` and the simulation | They allow one more file, the marks, and the first its 120 bytes |
| The marks of the fixture of version 2 | Written again with the identity, before any release had that version. The test fixes the identity at 0 |
| `TestLostPartStopsOnlyItsWriterAndItsSuccessors` | It no longer runs with `AllowIncomplete`, which `TestAllowIncompleteOmitsOnlyTheFramesOfLostParts` covers for each part |
| `TestFollowerWaitsForACopyOfALostPart` | Its case "receipt" is split by that option |
| Restore seeds | They accept a gap in a writer's frames only after a reported omission, and never before the frames that `mirror wait` covered |
| The script of repeat-1 | Replaced by a Go test of the case that is left. `TestResumedCatRepeatsNoBlobWhoseReturnedCopyIsLost` has the script's case |

## Mark files from the start of an epoch

Each log disk now starts an epoch with [a file that has the mark 0](mark-owners.md). The tests in `test/rules/marks_test.go` and `marks_seal_test.go` that took the only mark file now take the one with a mark above 0.
`TestR12MarksStayUntilTheirSealIsFinal` expects that only the latest epoch has files. `TestR5MemberThatCannotWriteMarksAcknowledgesNothing` injects its error before the epoch starts, so that the creation still fails.
The simulation lets the mark 0 overlap another write, and requires that its file is new. A mark may also overlap an abandoned one on another, hung disk (seed 5202567):
that retry used to stall in the creation of its file, and touches no slot of the first. It no longer accepts a lost batch that only members that are gone have marked, beside two intact ones.

`TestFailedAdmissionsToAOneMemberEpochBackOff` expected that no epoch follows the admission. That held only if the errors ended at a certain phase of the rereads: with that moment varied, v0.6 fails 46 of 60 runs.
A server that is admitted before it has reread its disk must be heard in another epoch (R12). The test now allows one epoch for that and one for the end of its repair, and no other. Its time limit is unchanged.

## Errors of the simulation's checker

A model that wrote none of these tests diagnosed the seeds. Each passes on its commit with only the checker changed. The first four have unit tests of the cases that must still fail.

| Seeds | The checker's error | Now |
| --- | --- | --- |
| 9290022589, 9290043525 at 0e7f4830 | A salvaged record counted as a copy only with its batch's metadata | It also counts if its payload is synced and intact, and an intact index file on that server has it |
| 9290041546 at 0e7f4830 | A name whose record is lost is listed without a description, which counted as a value that nobody put | Only for such a record, the entry gets the record's own value. A put of that value must exist |
| 9290045610 at 0e7f4830 | A lost key could get `data_lost` only with the same bytes | With any bytes, unless that key has a receipt |
| 9290027118 at 0e7f4830 | A power loss brought a deleted segment back, so the declaration was rightly refused | The loss ends once every server has the batch intact. It then excuses no later operation and no gap in a replica |
| 9400000125 at 33d01117 | A seal was committed 2 ms after a different bit was flipped in each copy. The batch counted as lost, and the servers merged it | **Stricter:** such a batch is no loss, and must be restored |
| 9411000132 of `TestSeedsWithALostMarkedBatch` at db165972 | R19 forbade a name on its new owner, although its only record was lost and waived | That is allowed, as it was on the same chain |
| 9411000334 of `TestSeedsWithALostLoneSurvivor` at db165972 | An intact record in a torn write did not count as a copy | It counts once it has survived a power loss, since the device then has it |
| 9411000005, 9411000042 of `TestRestoreSeeds` at db165972 | A corrupted upload of a pack without a record was the only copy. Restores now use such packs, so a read is `unavailable` until the declaration (R26) | Accepted before the waiver, with that message, for a receipt that no wait covered and no intact object has, if its chain has such an object. After the waiver the check is unchanged |

Seed 9415000102 of `TestMirrorEventSeeds` at 62fe4f1f is the product's: with 12 damaged logs and several generations, a waiver took about 150 s. Its limit of 120 s is unchanged.

Counting the files that a power loss can bring back was rejected: without that power loss the batch is lost, and the operator must declare it.

## Weakened checks that were examined after 0e7f4830

The same model examined each check that had been weakened, for a fix that allows its return.

| Check | Verdict |
| --- | --- |
| Simulation, P5 from the operator's action; the pinned probe of [ci-31](bugs/ci-31.md) and two similar tests | Stays. A proof of absence still waits for a provisional seal ([reply-1](bugs/reply-1.md)), and the tests keep a member down that may have more |
| Simulation, a lost marked batch | [Narrowed](mark-owners.md): a loss that only departed members marked now fails, as does one that a merge can undo. The rest stays, because damage can still destroy the only copy |
| Simulation, restores: `written` for a lost range, a gap's length as a watermark, the repeated waiver | Stay. An upload of the old site can still arrive late, and then ends the waiver. The first two excuse no wrong answer |
| Simulation: the end of a pack, the segment whose directory sync failed, flagged listings | Stay. The archiver and waivers are unchanged, and no rule promises more |
| Simulation: `copies` in a damaged pack, cached reads of a hung device, no rollback with lost data | Stay. They are limits of the model, not excuses for a bug |
| The history checker's flagged `Cat` and `ListChunks` | Stays. The simulation fails on a flag without a loss, and the independent check uses the default |
| The slow member behind two batches, the lookup in a partial range, the held read, the idle connection, the second tree of `sync`, the intact registry node | Stay. Each follows a design that has not changed |
| `TestArchiveDiskIsReplaced` | Never weakened. The command now retakes its snapshot during an epoch change |
| Four clusters at once in the race stage | Not restored here. It needs a measurement on an idle machine |
| The race detector's allowances, tests that skip without root or a kernel feature, the stages outside the gate, the adapted scripts, flaky tests with inferred causes | No fix bears on them. They were not run again |

These had become weaker after 0e7f4830, and are restored:

| Test | What had happened |
| --- | --- |
| `TestR5MemberThatCannotWriteMarksAcknowledgesNothing` | Its syncs failed only from the start of an epoch. The case within an epoch is back |
| `TestProblemsComeFirstInLargeCluster` | It expected 0 healthy chains without a quorum, so nothing checked the count. It also expects 231 with one |
| Restore seeds, streams | A reported omission excused missing frames in the read without `AllowIncomplete` too |

### The client's budget

These follow [the design](client-budget.md).

- Seven tests of `slowchain_test.go` and their six mutants went with the late moves, which are deleted: an append in flight no longer leaves a chain that answers and commits. The scenario `slow-member` keeps its limits. The file's other tests are unchanged, in `failover_test.go`.
- `TestRetryBudgetRefills` is now `TestBudgetRefills`, with the new, smaller capacity.
- `TestCancellationIsReported` has the same limit. Its runtime now ends a wait with its context, as the real one does. The scheduler's does not, so the test had depended on a waiting call's timers.
- `TestSearchOfAnOutageAcceptsAnAnswerThatOutlastsItsInterval` states its delay of 800 ms, whose constant is gone.
- `TestRunIdentity/lost_list` required `data lost` from a `sync` that has the saved list, which now restores it. It requires that error with an empty state directory and for a nested name, and checks the restored bytes.

### An index file as the copy of a record without a payload

The simulation's check of `copies` now counts an intact, synced index file that has a redirect or a reservation, as R4 does ([the bug](bugs/seed-5206832-redirect-without-metadata.md)).
A missing, corrupt or other index file still fails, and so does a catalog row alone. A record with a payload needs that payload, as before.

## An alarm without a waiver, and a cache directory for each cluster

- `TestRangeIsDeclaredLostAndWaived` required `healthy` between the declaration and the waiver, which was the [bug](bugs/operate-chain-that-refuses-new-names-is-healthy.md). It passed while the alarm lagged, and then failed in CI.
  It now requires three complete servers with exactly that alarm, and `healthy` after the waiver.
- `check_interrupted_download` required an empty cache directory. It now allows the cluster's subdirectory, and still no file.

## A writer without its first part passes no gap

These follow [the bug](bugs/fixlate-orphan-omits-frames-of-unrelated-writer.md).

- `TestRunsOfASpoolReturnEveryIntactFrameInOrder` required the frames after a gap for which no stored part states a receipt. It now requires that exactly those are withheld, with the same seeds.
- `TestOrphanPassesNoGapOfALaterPart` is now `TestOrphanPassesNoGapOfAnotherWriter`, and also has an earlier gap. The mutant that removed the assumed receipts now adds them.

## Batches without padding on the links

These follow [the lanes' changes](link-cost.md).

- `TestP5MemberThatLosesLargeFramesIsRemoved` drops frames above 1,500 bytes. Its blob of 16 bytes had such a frame only through the padding, so it now has 1,600.
- `TestPiecesDependOnTheBatchAndTheLink` expects five pieces of up to 57 KiB instead of four of up to 64.
- `TestShortLinkUsesSeveralLanesOnlyWhileItIsBusy` has the same steps around 300 MB/s instead of 200.

## One batch of reads for each confirmation

The event loops no longer have batches of their own ([read-pacing.md](read-pacing.md)). `TestReadJoinsNoConfirmationThatHasStarted` has the same assertions, on the path that all reads now take.
`TestCachedReadsDoNotWaitForUncachedOnes` lost its case for the deleted path.

## Many TLS records per system call

`TestLargeRecordsTakeOneReadEachAndEndIt` became `TestLargeRecordsShareASystemCallAndEachEndsARead` ([connection-cost.md](connection-cost.md)). Each read must still end with its record, and all records must now take one system call.

## A retry waits for its own first attempt

`Batcher.WaitForSubmitted` is [gone](head-cost.md#changes), with its two tests, their mutants, and the check of `holdsThrough`. The head registers a first attempt before the batcher has it, so the inbox and the backlog
are no cases of their own. `TestRetryWaitsForEachOfItsFirstAttemptsAndNoOther` and three cases of `TestHandleDecidesEachWrite` replace them, with two new mutants. The tests of R4 are unchanged, and still kill theirs.

## A new mark file after a failed sync

Seed 77023 of `TestSeeds` failed with "another mark is in flight". Three syncs of the mark 4096 had failed, a later load read it from the page cache, and both disks then got a new file with that mark at once.
The log was synced that far, and any of the failed syncs could have made the mark durable, so no state is new. The check now exempts a new file whose mark is at most one that this machine has written, instead of synced. A higher mark, and every overwrite, is checked as before.

That exemption was then narrowed, as the next section says.

## A second reading of the changes since e3db9d4e

A model that wrote none of them read every changed or deleted test, checker rule, script and mutant. No seed was removed, and no time limit was raised.

| Change | Verdict |
| --- | --- |
| R1's "another mark is in flight" exempts a new file with a *synced* mark | Sound. Such a file announces nothing, must be below the synced log, and now counts for the check of the newest slot |
| The same for any *written* mark | **Too wide.** It also exempted a copy of the mark in flight, and the retry of a failed mark in a new file, which does announce it. The mark must now be synced, or have been read from a disk by that process. Seed 77023 and its 399 successors pass with that at the commit where it failed |
| The tests of `WaitForSubmitted` | **Weaker in two ways.** The old wait also covered an uncommitted retry, and any number of waiters, on which [a query of an outcome relied](bugs/outcome-query-without-a-claim.md). And no test showed that each refusal releases its first attempt. `TestOutcomeQueriesWaitForEveryKindOfAttempt` and every answered case of `TestHandleDecidesEachWrite` now check those |
| `TestP5MemberThatLosesLargeFramesIsRemoved` | As strict. The filter and the expectations are the same, and the frame is again above the filter's size |
| The number of pieces, the rate of a busy link, the memory limit's table | As strict: exact values that follow changed constants |
| `TestReadJoinsNoConfirmationThatHasStarted`, `TestCachedReadsDoNotWaitForUncachedOnes` | As strict. The first now covers the default path |
| The TLS record reader's tests, `TestTailIsOvertakenOnlyByAFarFasterConnection`, `TestRandomPiecesReachTheTailOnce` | Stricter |
| `decodeInPieces`, the registry's mocks, `countWaiters`, moved fields | The same assertions |
| The script of fence-5 pauses the registry's nodes | It is expected to fail, and shows what remains of that bug. `TestSlowAppendIsWrittenOnce` and the two tests of slow registry reads cover its former trigger |
| `fillDisk` [keeps filling](bugs/full-disk-test-waits-for-reserve.md) while it waits | As strict: the same timeout, and a disk that stays full must still lose its reserve. It was read, not run |
| Mutants | Two of `mutants_slow.go` no longer applied, and were updated. All 906 apply, the 185 that edit a changed file compile, and the changed ones are killed |

The reader itself wrote the narrower exemption and the two checks of the head, so those have had no second reader.

## Tests that depended on the machine

| Change | Why it is as strict |
| --- | --- |
| The case `slow-link` of `TestScenarioAtALimit` became `TestSlowLinkAtALimit`, which [runs alone](bugs/slow-link-test-shares-its-process.md) | The same scenario, options and limits |
| Four tests that read raw frames skip notices with `clustertest.ReadResponse` | The same assertions. `TestConnectionWithoutValidTokenIsClosed` would have looped for ever after a notice, and its requests now have a call ID |

## The mirror stores its metadata twice

| Change | Why it is as strict |
| --- | --- |
| Five lists of expected uploads in `internal/mirror/agent` have each map and projection twice | They are still exact, and in order |
| `TestSiteRestoreRefusesAForkedOrDamagedHistory` damages both copies | `TestR36RestoreNeedsOneCopyOfEachMapAndProjection` covers one |
| `TestRestoreNamesAPackWhoseStartOrEndIsDamaged` also damages the pack's record | `TestRestoreReturnsAPackWhoseStartOrEndIsDamaged` requires every blob if that is intact |
| The simulation's operator passes `--accept-data-loss` if a refusal names only maps whose upload the store has damaged | That refusal is new. The store's own record must confirm each named map, and every check of the data still follows |
| "other content" of `TestPollDetectsARollbackOfTheMap` differs in a chain's usage, not in a revocation | The map that ends that conflict would otherwise drop a revocation, which is now a rollback, and a new case |


## Supplements and storage faults

| Change | Why it is as strict |
| --- | --- |
| `TestR14LossIsNotListedWhileAPartialPackHidesAnIntactSegment` and its mutant are replaced | It required a refusal, so that no waiver hides a name in such a segment. The segment is now [indexed](supplements.md). `TestR14WaiverNeverCoversANameThatASegmentUnderAPartialPackHad` checks the name and a key after the waiver, even once the segment is gone |
| The expected failures of salvage-1, trial-10 and admin-8 are ordinary tests | They have the same triggers, further cases, and shorter waits. They run 2 to 4 seeds per case |
| That of repair-4 is renamed `TestChunkWhoseRecordIsLostIsListed` | The same steps |

## A second reading of the changes since eb7d9128

A model that wrote none of them read every changed or deleted test, checker rule, script and mutant, and the new tests. No seed of the simulation was removed, and no time limit was raised.
It compared the names of all test functions with those at eb7d9128. It did not read the bodies of deleted scripts.

These had become weaker, and are restored:

| Test | What had happened | Now |
| --- | --- | --- |
| `TestIndexIsRegainedAfterTheLossOfAnUncommittedEnd` | **It was deleted by accident**, when new tests took the name of its file. Its mutant still named it | It is back unchanged, in `regained_index_test.go`, and kills that mutant |
| Simulation, a drained spool | Three files of any kind passed, so a second segment did while there was no tombstone | The third must be a tombstone |
| The client's tests of rate quotas | The mock always named its quota, so no test had the refusal of a head of v0.6 | `TestRateQuotaOfAnEarlierReleaseKeepsTheOrderWithoutRepeatChecks` has it, and forbids the flag that such a head refuses |

The others:

| Change | Verdict |
| --- | --- |
| The other counts of a spool's files, the size of its marks, the lists of uploaded metadata | As strict: still exact |
| The seeds of the assembler that spill, the raw frames without notices, the slow link's own test, the rows that `Insert` reads twice | The same assertions |
| The feed's bound in bytes | It trusts the product's estimate, but a new test measures the heap, and a subscriber must still be sent to the index |
| `TestRepeatedUploadsLeaveMemoryForListings`, `TestRepeatedUploadChargesABlobThatExceedsItsWindow` | They left with the pool that they tested. Two successors check the charge during a comparison, none outside it, and its release |
| The mirror's tests that damage both copies, or the record too | As strict. The case with one damaged copy must now succeed |
| The simulation's `--accept-data-loss` for a damaged map | Sound. That restore used to succeed without the map, and every check of the data follows as before |
| The script of found-12 | It shows the narrower bug. Its former case is in `TestRunIdentity` |
| The segment under a partial pack | Stricter in what it checks after the waiver, with 4 seeds instead of 20. **The refusal that remains, for a supplement that exceeds its memory, has no test** |
| The tests and mutants of v0.5 | They left with its fallbacks. Its heartbeat, seal, relay and change of the map must now be refused under every map, which is stricter, and covers the proposer that ignores marks |
| The client's mock answers a subscription | As strict: it asks for the same listings that the fallback made |
| The rolling upgrade | That from v0.6 is unchanged. `TestMapFormatRisesOnlyOnceEveryServerReadsIt` still has the refusal of a new format |
| `testNewObjects`, the map that ends a conflict, the lists of `TestLaterMapMustHaveTheMirroredRevocations` | As strict, each with a further case |
| The S3 test of a repeated upload, after 5078d7f6 | It follows the design: an upload that restores a damaged object now stores all of its content |
| The tests that set the sizes of all disks at once | The same assertions |
| Five Python modules and the builds of two earlier commits in `test/knownbugs` | No remaining script uses them |
| `TestSmallObjectsFollowTheWeights` | It left with the fix that it tested. names-8 is open again, with its unchanged script |
| Mutants | Eight no longer applied, and were updated. Those within 12 lines of a change were run: 82 up to ada45963, and 47 from there to 3f6be533. All were killed |

Two tests of `verify` [raced with the new scrubber](bugs/metadata-tests-race-with-scrubber.md). Two new tests were changed:

- `TestRepeatedUploadIsStoredOnlyToRestoreItsObject` failed by design if one lookup took 2 s, since the gateway then stores the parts. It now starts such an upload again. That was found by reading.
- `TestP5ChainWithoutAWritableLogDiskKeepsItsEpoch` let all disks recover at once. No failed write removes a member any more, so it now requires appends while one disk still fails.

The reader wrote those two changes and the last two restorations, so they have had no second reader.

## The end of v0.5

Programs of v0.5 are [refused](release-versions.md#the-end-of-v05), so the tests that admitted them changed with that rule.

| Change | Why it is as strict |
| --- | --- |
| `TestServerThatCannotReadTheMapTakesNoPartInAnEpoch`, `TestEarlierReleaseCannotUndoRevocations` and the release tests of `admin` expect the refusal of format 3 under every map | They refused it only under a map of format 4 |
| `TestLogWithMarksIsNotReportedToAnEarlierRelease` and its mutant are gone | The first of those tests refuses such a proposer for every log |
| The rule tests imitate an unsupported release by its map format. `TestUpgradedServerStaysOutOfAChainOfAnUnsupportedRelease` has one such server instead of two | Two imitations would refuse each other. It still requires no answer, no epoch and an alarm per peer |
| The tests of `Client.NegotiateVersion`, of the fallback for several ranges, of a heartbeat without `has_partial_batch`, and the rolling upgrade from v0.5 are gone | So is their code. `TestClientChecksTheSelectedVersion` checks the same responses through a call |
| The client's mock answers a subscription with "list again" instead of refusing it | The followers' tests are unchanged |
