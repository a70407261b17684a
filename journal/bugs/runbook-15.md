# runbook-15: a read error on the last copy counted as a loss

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** With one server's packs unreadable and the others' gone, `verify` exited with 14 and `declare-lost range` passed.
- **Cause:** A read error marks a range as damaged, and only seals told the two apart.
- **Fix:** A server reads its copies again before it lists a loss, and answers `unavailable` after a read error. `verify` then fails with that error, and `declare-lost range` refuses.
- **Test:** `TestR14UnreadableCopyIsNotListedAsLost`. The tester's script no longer reaches its state, because the restarted server now finds the unreadable packs and repairs them first. A copy that deletes the other packs before that restart passes: both commands exit with 11.
- **Cost:** Listing losses reads the damaged ranges. A permanent read error blocks the declaration until that disk is replaced or declared lost.
- **Failed attempts:** None.
