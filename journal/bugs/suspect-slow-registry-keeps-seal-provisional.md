# A slow registry kept a seal provisional

- **Found by:** a tester (a model), on real processes. It is found-57.
- **How it showed:** Each sync of the registry took 1.6 s, and the member for which a seal waited returned. New keys stayed `unavailable` until the delay ended.
- **Cause:** The change counted as optional, so its write check had 1.5 s. Each check that timed out left a sync running, behind which the next proposal's reads timed out too.
- **Fix:** A change that advances a provisional seal gets the 4.5 s of a required one, whatever its stated reason. The commit gets twice the time that the check took, from 1.5 to 4.5 s.
- **Test:** `TestR12SealBecomesFinalWhileRegistryWritesAreSlow`.
- **Cost:** Plain appends pause for that one slow commit.
- **Rejected:** One adaptive timeout for all requests. It would grow during an outage, and delay the skipping of a hung registry node beyond the budget of P5.
- **What remains:** Handovers, drains and the return of a third member still wait until the registry writes within 1.5 s.
