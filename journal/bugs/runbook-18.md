# runbook-18: The loss of all members of an epoch was hidden

- **Found** by a model acting as a tester. `verify` said "intact", and a receipt read `unwritten` without `--waive-proof`.
- **Cause.** Lost members left the pending list, so the seal became final at a length that nobody knew.
- **Fix.** They stay pending until another member is heard, or the map waives the epoch (`waived_epochs`). `verify` fails with `data lost`, and
  `status` names the epoch and the command. A first version still said "intact" directly after the declaration, so `verify` now reads the registry
  first. **Not fixed:** if all members instead return with emptied disks (`--format-empty`, `declare-lost disk --accept-data-loss`), they count as
  heard. A server does not record in which epoch it lost a disk.
- **Test.** TestR12SealWithoutAnyHeardMemberNeedsAWaiver and its mutant, TestLossOfAnEpochsMembersIsReportedUntilItIsWaived. The script waited for
  final seals, so an adapted runbook_verify_misses_lost_epoch waits 10 s instead, and passes.
- **Cost.** Listings and new objects and keys of that chain wait for the waiver. The receipts read `unavailable` until then.
