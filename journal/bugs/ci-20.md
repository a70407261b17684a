# ci-20: the `stale-head` scenario gave a head 500 ms to serve its first request

- **Found by:** a model that repeated the tests with the race detector, on 7 cores of a busy machine.
- **How it showed:** `paused-head` and `cut-off-head` failed in one run with `served_before_change = 0`.
- **Cause:** Inferred, because no log remained: the fault started after a fixed sleep, and a head serves a request only after a commit, which took longer.
- **Fix:** After that sleep, the scenario also waits up to 15 s for a served request. Its figures and their limits are unchanged.
- **Test:** `TestScenario/stale-head`.
- **Cost:** None.
- **Failed attempts:** None.
