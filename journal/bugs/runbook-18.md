# runbook-18: The loss of all members of an epoch was hidden

- **Found** by a model acting as a tester. `verify` said "intact", and a receipt read `unwritten` without `--waive-proof`.
- **Cause.** Lost members left the pending list, so the seal became final at a length that nobody knew.
- **Fix.** They stay pending until another member is heard, or the map waives the epoch (`waived_epochs`). `verify` fails with `data lost`, and
  `status` names the epoch and the command. A first version still said "intact" directly after the declaration, so `verify` now reads the registry
  first.
- **Second fix.** Members that returned with emptied disks (`--format-empty`, `declare-lost disk --accept-data-loss`) still counted as heard. Each
  projection now records its members' log disks. A member that reports without one of them stays pending as `emptied`, until a member that has all of
  its own is heard, or the epoch is waived. `verify` waits until the seal has that report. Archive disks do not count: three unrelated failures of
  those within one epoch would make a power failure need an operator. An epoch that an earlier release proposed has no such record.
- **Test.** TestR12SealWithoutAnyHeardMemberNeedsAWaiver and its mutant, TestLossOfAnEpochsMembersIsReportedUntilItIsWaived. The script waited for
  final seals, so an adapted runbook_verify_misses_lost_epoch waits 10 s instead, and passes.
  For the second fix: TestR12SealOfEmptiedMembersNeedsAWaiver and its mutant, TestR12OneIntactMemberCompletesTheSealOfEmptiedOnes,
  TestVerificationWaitsForTheReportOfAnEmptiedMember and TestEpochWithoutRecordedDisksHasNoEmptiedMember.
  TestR14RangeOfAReceivedPackIsNotLostWhileThatIsInstalled and the simulation's operator now waive an epoch whose members are all emptied.
- **Cost.** A projection grows by about 30 bytes per member. If every member loses one of several log disks in one epoch, the waiver is needed even if
  the other disks held the whole log. Listings and new objects and keys of that chain wait for the waiver. The receipts read `unavailable` until then.
