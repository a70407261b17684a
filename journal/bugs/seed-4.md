# seed-4: the simulated operator formatted a disk too late for a seal

- **Found by:** seed 18 of `TestSeedsWithFaultsAtEachStepOfAPack`, after the fix of [K19](K19.md) had changed its schedule.
- **How it showed:** A server was killed while it formatted a replaced disk, which was unreadable at the next start. A seal stayed provisional for 31 s, and keyed and pinned appends failed (P5).
- **Cause:** The simulation, not the server. A seal waits for a missing disk until an operator replaces it or declares it lost. The simulated operator formatted it only after the workload had ended.
- **Fix:** If a seal waits for such a server, the operator formats the disk when it makes its declarations, with their limits: each chain must take an append within 15 s before, and keyed and pinned ones within 15 s after.
- **Test:** The seed.
- **Cost:** None.
- **Failed attempts:** The first version, like the declarations, missed a server that was still starting when the faults stopped: seed 12300971 of the same test at 3ae8508,
  and seed 12200719 of `TestSeeds` at 6cfc6b8. The operator now looks again after the check of P5.
