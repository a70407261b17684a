# Mutation testing of R1 to R16

The problem: a passing test suite says little about a rule unless breaking the rule makes it fail.
`go run ./test/mutation` breaks one clause at a time and requires a named test of `go test ./...` to fail.
At commit c223944 it killed all 132 mutants, in 117 s on 6 cores, at c676ba5 all 137, and at 42947ba all 145.

## In CI

Run outside CI, the mutants decayed unnoticed. Within one round of fixes two no longer applied or compiled, and three survived because the
merge of damaged copies had become a second defense. So CI runs them, and first checks that all compile (22 s under load). Each named test
runs once without a mutant instead of once per mutant. 190 mutants took 18 CPU-minutes, or 3 min 39 s with 6 jobs on a loaded machine.

A mutant that names random seeds must fail many of them. One that failed 4 of 400 got its own fault mix, in which it fails 15 of 40.

The race detector runs with `GOFLAGS=-race`, so the servers that tests start have it too. It reported no race. Its slower handshakes did
expose a client that counted an untrusted server as silent, and then answered `unavailable` instead of `unauthenticated`.

## Random seeds or scripts

The simulation was the obvious test to name. It was not enough: at commit 60476c3 its 400 default seeds found a
violation for only 45 of 112 server mutants (the last column below; its check that rare paths are reached was
turned off, and more seeds were not tried). Some survivors are hidden by a second defense or affect only liveness.
Others need a state that random faults seldom or never produce, such as a seal that arrives before its epoch, or a
rollback while the tail is stale. A mutant that survives also costs all 400 seeds, about 70 CPU-seconds.

So `test/rules` has scripts on the simulation's scheduler, network and disks. They reach one state directly, by
dropping frames of one type, blocking a sync or acting as the proposer. They kill 115 of the mutants and take about 12 s.
All of them also passed once with 300 interleavings instead of 10.

## What it found

- **A flaw in R12 that lost acknowledged data (P1).** Listing the rule's clauses showed that a seal remembers who was
  heard, but not what that member held beyond a gap. If a later report filled the gap while that member was away, the
  seal became final below an acknowledged record, which then read as `unwritten`. It takes a power loss on all members
  and different damage on each. `TestR12MemberWithRecordsBeyondAGapReportsAgain` reproduced it. Such a member now stays
  pending until it reports together with the last one. Listing it in `PendingMembers` alone would start epoch after epoch, hence `Seal.BeyondGap`.
- No test noticed a registry rebuild that did not seal the servers. `TestRebuildSealsEveryServerBeforeItStoresAnEpoch` does.
- Two scripts were too weak at first. A failed write that counted as durable sent no receipt, because the seal closed the
  link first; the script now checks the watermark. The R12 fix above hid a lone survivor that counts itself as heard; that is now checked on an idle chain.
- A wrong guess: mutants of the binary seemed to survive `test/admin`. Go's test cache does not see an overlay of a
  package that the test does not import, so the runner passes `-count=1`.

## Limits

The mutants are model-written, one per clause, so they show that each listed clause is tested, not that the list is complete. The two
mutants of a registry node's start are killed by a unit test of that decision, not by running etcd.

## The protocol model's mutants

| Model | Mutant of the real code |
| --- | --- |
| commit-on-tail-sync | R1 The tail commits on its own sync |
| no-read-confirmation | R7 A read is not confirmed |
| majority-read-confirmation | R7 A majority confirms |
| restart-keeps-incarnation | R9 A restart keeps the incarnation |
| seal-ignored-before-adoption | R10 A seal before adoption is ignored |
| no-member-sealed | R10 No member needs to be fenced |
| shortest-log | R11 The seal takes the shortest log |
| no-copy-before-swap | R11 The extension is not copied |
| no-provisional-seal | R12 Two reports make a seal final |
| damaged-member-finalizes | R12 A damaged process is a witness |
| lone-survivor-seals-all | R13 A lone survivor seals its whole log |

## Results

A test without a directory is in `test/rules`. The last column is from 60476c3, before the concentrated fault mixes; an empty one was not measured.

| Rule | Mutant | Failing test | 400 seeds also fail |
| --- | --- | --- | --- |
| R1 | The tail commits on its own sync | `TestR1RecordCommitsOnlyAfterEveryMemberSynced` | yes |
| R1 | A member announces a batch before its own sync | `TestR1RecordCommitsOnlyAfterEveryMemberSynced` | yes |
| R1 | A segment is not synced | `TestR1RecordCommitsOnlyAfterEveryMemberSynced` | yes |
| R1 | Uncommitted records are visible | `TestR1RecordCommitsOnlyAfterEveryMemberSynced` | no |
| R1 | The head does not verify the payload | `TestR1EveryMemberVerifiesWhatItReceives` | no |
| R1 | A successor does not verify the payloads | `TestR1EveryMemberVerifiesWhatItReceives` | no |
| R2 | A one-member epoch takes writes | `TestR2ReceiptCountsMembersAndOneMemberTakesNoWrite` | yes |
| R2 | A receipt always counts 3 copies | `TestR2ReceiptCountsMembersAndOneMemberTakesNoWrite` | yes |
| R2 | A redirect counts the owner's members | `TestR2RedirectDoesNotCountTheOwnersMembers` | not run |
| R3 | The claim is released before the commit | `TestR3CompetingWriteIsRefusedOnlyAfterTheWinnerCommits` | yes |
| R3 | Only equal ranges exclude each other | `TestR3CompetingWriteIsRefusedOnlyAfterTheWinnerCommits` | yes |
| R3 | An object name is not claimed | `TestR3CompetingWriteIsRefusedOnlyAfterTheWinnerCommits` | yes |
| R3 | A written range is written again | `TestR3CompetingWriteIsRefusedOnlyAfterTheWinnerCommits` | yes |
| R3 | An object is created again | `TestR3CompetingWriteIsRefusedOnlyAfterTheWinnerCommits` | yes |
| R3 | A write needs no reservation | `TestR3WriteMustLieInsideOneReservation` | no |
| R3 | A write may cross the end of a reservation | `TestR3WriteMustLieInsideOneReservation` | yes |
| R4 | A retry is not looked up | `TestR4RetryReturnsTheOriginalReceiptAfterARestart` | no |
| R4 | An idempotency key is not looked up | `TestR4RetryReturnsTheOriginalReceiptAfterARestart` | no |
| R4 | A retry of a `Write` is `written` | `TestR4RetryReturnsTheOriginalReceiptAfterARestart` | yes |
| R4 | A retry of an object is `written` | `TestR4RetryReturnsTheOriginalReceiptAfterARestart` | no |
| R4 | An ID is accepted with other bytes | `TestR4RequestIDIsBoundToItsBytesAndScopedToItsPrefix` | no |
| R4 | An ID is not scoped to its prefix | `TestR4RequestIDIsBoundToItsBytesAndScopedToItsPrefix` | no |
| R4 | A retry does not wait for its first attempt | `TestR4ConcurrentAttemptsStoreOneRecord` | no |
| R4 | A first attempt is stored after its retry | `TestR4ConcurrentAttemptsStoreOneRecord` | no |
| R4 | A retry is stored after the index forgot its ID | `TestR4RetryAfterItsAcknowledgmentIsNotStored` | not run |
| R4 | A forwarded key is stored once the chain has space | `TestR4ChainDecidesOncePerHopWhetherItStoresAKey` | not run |
| R4 | A forward applies to every hop | `TestR4ChainDecidesOncePerHopWhetherItStoresAKey` | not run |
| R4 | A stored key is forwarded | `TestR4ForwardAndBlobOfAKeyExcludeEachOther` | not run |
| R4 | A forward does not claim its key | `TestR4ForwardAndBlobOfAKeyExcludeEachOther` | not run |
| R4 | A duplicate is answered without a confirmation | `TestR4StaleHeadDoesNotAnswerFromItsIndex` | yes |
| R4 | A duplicate is answered without filling the members | `TestR4RetryIsAnsweredOnlyOnceEveryMemberHoldsTheOriginal` | yes |
| R5 | A failed sync is retried | internal/storage `TestFailedSegmentIsNeverWrittenAgain` |  |
| R5 | A file is written again after an error | internal/storage `TestFailedSegmentIsNeverWrittenAgain` |  |
| R5 | A failed write counts as durable | `TestR5SyncErrorEndsTheEpoch` | no |
| R5 | A member keeps serving after a write error | `TestR5SyncErrorEndsTheEpoch` | no |
| R6 | An older epoch is served | `TestR6EveryRequestInAnOlderEpochIsRefused` | yes |
| R6 | A replication stream is accepted in any epoch | `TestR6EveryRequestInAnOlderEpochIsRefused` | no |
| R6 | A peer's lookup is answered in any epoch | `TestR6EveryRequestInAnOlderEpochIsRefused` | no |
| R6 | A refusal carries no projection | `TestR6EveryRequestInAnOlderEpochIsRefused` | no |
| R6 | An older epoch wedges the server | `TestR6EveryRequestInAnOlderEpochIsRefused` | no |
| R6 | The epoch's checksum is not compared | `TestR6UnknownEpochWedgesUntilOneConfirmation` | no |
| R6 | A wedged server keeps serving (no wedge) | `TestR6UnknownEpochWedgesUntilOneConfirmation` | no |
| R6 | A failed confirmation clears the wedge | `TestR6UnknownEpochWedgesUntilOneConfirmation` | no |
| R6 | No confirmation clears the wedge | `TestR6UnknownEpochWedgesUntilOneConfirmation` | no |
| R6 | The epoch is not checked again at commit | `TestR6WriteInFlightDoesNotCommitAfterASeal` | no |
| R6 | Adopting an epoch leaves the previous one running | `TestR6WriteInFlightFailsWhenANewerEpochIsAdopted` | no |
| R7 | A read is not confirmed | `TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer` | yes |
| R7 | A majority confirms | `TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer` | yes |
| R7 | The registry path needs no second server | `TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer` | no |
| R7 | The registry path ignores a newer epoch | `TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer` | no |
| R7 | An unreachable registry confirms | `TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer` | no |
| R7 | There is no registry path | `TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer` | no |
| R7 | A sealed server acts as the second server | `TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer` | yes |
| R7 | A read joins a confirmation that has started | `TestR7ReadDoesNotUseAConfirmationThatStartedEarlier` | no |
| R7 | A one-member epoch confirms itself | `TestR13TwoServersReplaceALoneSurvivorWithoutSealingIt` | yes |
| R7 | Any member serves reads | `TestR7OnlyTheTailServesReads` | yes |
| R8 | Absence needs no coverage | `TestR8IncompleteTailNeedsAPeerToProveAbsence` | yes |
| R8 | Coverage of the current log suffices | `TestR8IncompleteTailNeedsAPeerToProveAbsence` | yes |
| R8 | A provisional seal proves absence | `TestR12SealIsProvisionalUntilEveryRestartedMemberIsHeard` | yes |
| R8 | The write-once check needs no proof | `TestR8IncompleteHeadNeedsAPeerToProveAbsence` | yes |
| R8 | Creating an object needs no proof | `TestR8IncompleteHeadNeedsAPeerToProveAbsence` | yes |
| R8 | A missing reservation needs no proof | `TestR8MissingReservationNeedsProof` | no |
| R8 | A failed index read is an empty result | internal/storage `TestDamagedIndexFailsLookupsUntilItIsRebuilt` |  |
| R8 | A plain retry fails without proof | `TestR8IncompleteHeadNeedsAPeerToProveAbsence` | no |
| R8 | A listing may name a stale map | `TestR8AddedChainStartsOnlyOnceOlderChainsRefuseListingsWithoutIt` | no |
| R8 | A new chain does not wait for the older ones | `TestR8AddedChainStartsOnlyOnceOlderChainsRefuseListingsWithoutIt` | no |
| R8 | A file of another history is `unwritten` | `TestR8FileOfAnotherHistoryIsNeverUnwritten` | no |
| R8 | A block is not verified on read | `TestR8DamagedBlockIsReadFromAPeerAndRepaired` | yes |
| R8 | A damaged block is not repaired | `TestR8DamagedBlockIsReadFromAPeerAndRepaired` | no |
| R9 | A restart keeps the incarnation | `TestR9RestartedServerDoesNotServeInItsOldEpoch` | yes |
| R9 | A server serves in any epoch that has its name | `TestR9RestartedServerDoesNotServeInItsOldEpoch` | yes |
| R10 | A proposer seals without reading the registry | `TestR10NobodyIsSealedWhileTheRegistryIsUnreachable` | no |
| R10 | A seal request only reports | `TestR6WriteInFlightDoesNotCommitAfterASeal` | yes |
| R10 | A seal before adoption is ignored | `TestR10SealHoldsForAnEpochThatIsAdoptedLater` | no |
| R10 | A seal covers only the adopted epoch | `TestR10SealHoldsForAnEpochThatIsAdoptedLater` | no |
| R10 | A report omits the write in progress | `TestR6WriteInFlightDoesNotCommitAfterASeal` | no |
| R10 | No member needs to be fenced | `TestR10EpochIsNotReplacedUntilAMemberIsFenced` | no |
| R10 | A member that was declared lost is not fenced | `TestR10EpochIsNotReplacedUntilAMemberIsFenced` | no |
| R10 | A sealed member never proposes | `TestR10SealedMemberProposesIfNoEpochFollows` | yes |
| R10 | A server that does not answer the seal blocks the proposal | `TestR10ServerThatDoesNotAnswerTheSealIsOmitted` | no |
| R11 | A full member refuses the extension | `TestR11FullMembersTakeTheExtensionOfASeal` | not run |
| R11 | The seal takes the shortest log | `TestR11LongestLogIsCopiedBeforeTheEpochIsCommitted` | yes |
| R11 | The seal ignores the watermarks | `TestR15DamageBelowARecordedWatermarkDoesNotShortenTheLog` | no |
| R11 | The seal forgets its provisional length | internal/server/seal `TestResolve` |  |
| R11 | The seal extends across a gap | internal/server/seal `TestResolve` |  |
| R11 | A history accepts a shorter seal | internal/format/cluster `TestHistoryExtend` |  |
| R11 | The extension is not copied | `TestR11LongestLogIsCopiedBeforeTheEpochIsCommitted` | yes |
| R11 | A member that failed to store the extension stays | `TestR11ServerThatDoesNotStoreTheExtensionIsOmitted` | yes |
| R11 | A proposer ignores a lost compare-and-swap | `TestR11ProposerThatLosesTheCompareAndSwapAdoptsTheWinner` | yes |
| R11 | The registry overwrites an entry | internal/registry/etcdregistry `TestExactlyOneRacingAppendWins` |  |
| R11 | A projection is used although it was not stored | `TestR11ProjectionIsStoredBeforeItIsUsed` | no |
| R11 | The parent checksum is not checked | `TestR11ProjectionWithAnotherParentIsRefused` | no |
| R12 | A report includes a copy that a rebuild adopted unverified | `TestReportVerifiesACopyThatARebuildAdopts` | not run |
| R12 | Two reports make a seal final | `TestR12SealIsProvisionalUntilEveryRestartedMemberIsHeard` | yes |
| R12 | A restarted process is a witness | `TestR12SealIsProvisionalUntilEveryRestartedMemberIsHeard` | yes |
| R12 | A damaged process is a witness | `TestR12SurvivorWithDamageAboveItsWatermarkLeavesTheSealProvisional` | no |
| R12 | A witness does not read its log back | `TestR12SurvivorWithDamageAboveItsWatermarkLeavesTheSealProvisional` | no |
| R12 | A member with batches beyond a gap counts as heard | `TestR12MemberWithRecordsBeyondAGapReportsAgain` | no |
| R12 | A member beyond a gap causes endless epoch changes | `TestR12MemberWithRecordsBeyondAGapReportsAgain` | no |
| R12 | A witness does not make the seal final | `TestR12SurvivingProcessMakesTheSealFinal` | no |
| R12 | A member with a missing disk is heard | `TestR12MemberWithAMissingDiskIsNotHeard` | no |
| R12 | A member does not report its missing disk | `TestR12MemberWithAMissingDiskIsNotHeard` | no |
| R12 | A disk that is read during the report counts | `TestR12ReportThatBeganWithAnUnreadDiskDoesNotCount` |  |
| R12 | A catalog rebuild within the report is ignored | `TestR12ReportThatOverlapsACatalogRebuildDoesNotCount` |  |
| R12 | A seal forgets batches beyond a gap | `TestR12MembersWithDifferentBatchesThatNeverReportTogether` |  |
| R12 | A member that cannot read a batch is heard | `TestR12MemberThatCannotReadItsLastBatchIsNotHeard` |  |
| R12 | A provisional seal is never extended | `TestR12SealIsProvisionalUntilEveryRestartedMemberIsHeard` | yes |
| R12 | A member that was declared lost stays pending | `TestR12OnlyAnOperatorDeclaresAPendingMemberLost` | yes |
| R12 | A 2-member epoch does not wait for a member that left the map | internal/server/seal `TestResolveDoesNotWaitForAServerThatLeftTheMap` |  |
| R13 | A lone survivor seals its whole log | `TestR13LoneSurvivorExposesOnlyCommittedRecords` | no |
| R13 | A lone survivor counts itself as heard | `TestR13TwoServersReplaceALoneSurvivorWithoutSealingIt` | yes |
| R13 | Records beyond a seal are visible | `TestR13LoneSurvivorExposesOnlyCommittedRecords` | yes |
| R13 | Two servers cannot replace a lone survivor | `TestR13TwoServersReplaceALoneSurvivorWithoutSealingIt` | no |
| R14 | Only a member supplies log ranges | `TestR14ServerOutsideTheEpochSuppliesTheLastCopy` | yes |
| R14 | A retiring server leaves before the others hold everything | `TestR14RetiringServerStaysUntilTheOthersHoldEverything` | no |
| R14 | A retiring server leaves although a provisional seal lists it | `TestR14RetiringServerStaysWhileAProvisionalSealListsIt` | no |
| R14 | A block is `data_lost` without all answers | `TestR14DamagedBlockIsLostOnlyOnceEveryDiskIsAccountedFor` | yes |
| R14 | A block is `data_lost` although a disk is missing | `TestR14DamagedBlockIsLostOnlyOnceEveryDiskIsAccountedFor` | no |
| R14 | A block is `data_lost` after a local read error | `TestR14UnreadableLastCopyIsNotLost` |  |
| R14 | A block is `data_lost` after one search | `TestR14CopyThatMovesDuringTheSearchIsNotLost` |  |
| R14 | A log range is `data_lost` without all answers | `TestR14MissingRangeIsLostOnlyOnceEveryDiskIsAccountedFor` | yes |
| R14 | A log range is `data_lost` although a disk is missing | `TestR14MissingRangeIsLostOnlyOnceEveryDiskIsAccountedFor` | no |
| R14 | Declaring a range lost also waives its proof | `TestR14MissingRangeIsLostOnlyOnceEveryDiskIsAccountedFor` | no |
| R14 | Verify counts damage beyond the seal | `TestVerifyIgnoresDamageBeyondTheSeal` |  |
| R14 | Repair uses a connection to a machine that restarted | `TestRepairDoesNotUseConnectionsToAMachineThatRestarted` |  |
| R15 | Recovery stops at a damaged batch | internal/storage `TestRecoveryScansPastDamage` |  |
| R15 | A report ignores the recorded watermark | `TestR15DamageBelowARecordedWatermarkDoesNotShortenTheLog` | no |
| R15 | An idle chain does not record its watermark | `TestR15DamageBelowARecordedWatermarkDoesNotShortenTheLog` | no |
| R15 | Another cluster's directory is accepted | internal/storage `TestWrongDirectoriesAreRefused` |  |
| R15 | Another server's directory is accepted | internal/storage `TestWrongDirectoriesAreRefused` |  |
| R15 | Two processes may lock one directory | internal/base/filesystem `TestImplementationsConform` |  |
| R15 | An empty directory is formatted without the flag | `TestR12MemberWithAMissingDiskIsNotHeard` | yes |
| R15 | A missing disk is declared lost automatically | `TestR12MemberWithAMissingDiskIsNotHeard` | yes |
| R16 | A restarted registry node votes without catching up | internal/registry/embedded `TestSelectMode` |  |
| R16 | An empty registry node starts a new registry | internal/registry/embedded `TestSelectMode` |  |
| R16 | A server with a newer stored epoch acts as the second server | `TestR16RestartedServerStopsAStaleTailAfterARollback` | no |
| R16 | Servers use an emptied registry | `TestR16EmptyRegistryIsNotUsed` | no |
| R16 | Epochs are not restored after a rollback | `TestR16ServersRestoreWhatTheRegistryLost` | no |
| R16 | The map is not restored after a rollback | `TestR16ServersRestoreWhatTheRegistryLost` | no |
| R16 | A conflict with the registry does not halt the chain | `TestR16ConflictWithTheRegistryHaltsTheChain` | no |
| R16 | A conflict with a peer does not halt the chain | `TestR16ConflictWithAPeerHaltsTheChain` | no |
| R16 | A frozen server keeps serving | `TestR16FrozenServerStopsServing` | no |
| R16 | A rebuild does not seal the servers | test/admin `TestRebuildSealsEveryServerBeforeItStoresAnEpoch` |  |
| R16 | A rebuild does not hear every server | test/admin `TestRegistryIsRebuilt` |  |
| R16 | A rebuild discards a branch with receipts | internal/ops/admin `TestPlanRestorationKeepsEveryReceipt` |  |
