# fork-1: the simulation stopped checking R11 after a fork

- **Found by:** a model that reviewed the simulation.
- **How it showed:** It did not. A wrong seal in a forked history would have passed.
- **Cause:** `checkProjection` took the chain's latest projection for the parent, which a fork replaces.
- **Fix:** The history is cut at the fork first, and every new projection is checked.
- **Test:** `TestProjectionsAreCheckedAfterAFork`.
