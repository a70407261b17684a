# runbook-4: A drain of the new server ended a replacement

- **Found** by a model acting as a tester. The old server left the map while the new one held nothing.
- **Cause.** `isReplaced` skipped drained and lost servers, and accepted two copies.
- **Fix.** Every server that stays must be a complete copy, and there must be three. `replace --wait` waits for drained servers too.
- **Test.** TestR14RetiringServerStaysWithoutItsReplacement and its mutant, TestWaitLastsUntilTheCopyIsComplete. runbook_drain_ends_replacement_early
  passes.
- **Cost.** A retiring server stays while any other is drained, or a lost one has no replacement.
