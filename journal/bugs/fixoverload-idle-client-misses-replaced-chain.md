# A client with an old map kept dialing replaced servers

- **Found by:** the simulation's restore seeds, and a model acting as a tester. It was a regression of a0edea1d.
- **How it showed:** After all servers of a chain were replaced and powered off, an idle client's next appends took up to 20 s, or failed.
- **Cause:** The chain's polls kept [the budget](../client-budget.md) from the map's refresh, whose rare dials went to any server.
- **Fix:** After a failure, one dial in 6 s needs no admission, and goes to another chain. The poller starts anew with the new servers. The appends take up to 7 s.
- **Test:** `TestClientFindsTheMapThatReplacesEveryServerOfItsChain`, `TestRestoreSeeds`.
- **Cost:** That dial.
