# probation-2: `verify` reports a loss if every server has other damage and a full disk (open)

- **Found by:** a model acting as a tester, as a gap in the fix of [admin-3](admin-3.md).
- **How it showed:** `verify` exited with 14 and named no lost file, in 5 of 5 runs. Every blob read back exactly.
- **Cause:** `checkRemainingDamage` answers `unavailable` only beside a wholly intact server. The reports have byte counts, so they do not show whether the damage overlaps.
- **Fix:** None was tried.
- **Test:** `probation_verify_reports_loss_on_full_disks.py` is expected to fail.
- **Cost:** None.
