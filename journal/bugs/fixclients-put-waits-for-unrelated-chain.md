# With one chain down, `put` waited up to 7 s for its name check (partly open)

- **Found by:** a model acting as a tester of the name check.
- **How it showed:** Commands that did not need that chain took 2.1 to 7.3 s.
- **Cause:** The client returns at its deadline, possibly before the context expires, so the check took no timeout for one and sent its next request.
- **Fix:** Any outage error ends the check. One wait of 2 s for each command remains: only all chains together can say that a name is no directory, and a shorter timeout would skip the check on a loaded cluster.
- **Test:** `TestUnavailableChainPausesTheNameCheck`.
- **Cost:** None.
