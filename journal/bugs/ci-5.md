# ci-5: a memory limit counted the race detector's memory

- **Found by:** CI.
- **How it showed:** With the detector, `TestOverload/reconnect` measured 1,056 MiB against a limit of 1,024.
- **Cause:** Resident memory includes the detector's own. With the same seed, the ordinary build peaked at 159 MiB twice, the instrumented one at 746 and 918 MiB, and that of 144d5ae at 768 and 796 MiB.
- **Fix:** The run with the detector logs this figure. The ordinary run enforces the same limit as before.
- **Test:** That test.
- **Cost:** None.
- **Failed attempts:** None.
