# `verify` answered `unavailable` instead of a loss while a spare joined

- **Found by:** the project's tests. `TestLossOfAnEpochsMembersIsReportedUntilItIsWaived` failed in 3 of 27 runs.
- **How it showed:** After `declare-lost`, `verify` failed with "list the losses of server h0-s0: h0-s0 knows no epoch".
- **Cause:** The list of losses needs every server of the current map. A spare that the chain has just taken learns that at its next poll, up to a second later.
- **Fix:** A server without an epoch looks for the history at once, and waits up to 5 s for it.
- **Test:** `TestSpareThatHasJustJoinedListsItsLosses`. The first test then passed 45 of 45 runs.
- **Cost:** The refusal of a server that cannot get the history takes 5 s.
