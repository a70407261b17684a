# With one chain down, `put` waited up to 7 s for its name check

- **Found by:** a model acting as a tester of the name check.
- **How it showed:** Commands that did not need that chain took 2.1 to 7.3 s.
- **Cause:** The check retried refused connections for 2 s. The client may also return before the context expires, so the check took no timeout for one and sent its next request.
- **Fix:** A failed request of the check is repeated for only 100 ms, and any outage error ends the check. A limit of 5 attempts did not work: a new client makes one, and then polls the chain. A chain whose hosts are all silent still costs 2 s once for each command, since a shorter timeout would skip the check on a loaded cluster.
- **Test:** `TestUnavailableChainPausesTheNameCheck`, `TestRetryTimeoutEndsTheWaitForAStoppedChain`.
- **Cost:** The check may be skipped during an epoch change.
