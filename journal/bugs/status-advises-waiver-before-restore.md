# `status` advised a waiver of what the mirror had (offsite-2)

- **Found by:** a model, acting as a user.
- **How it showed:** After all servers of a mirrored chain were reinstalled, `status` named only `declare-lost range --waive-proof`, and `verify` exited with `data lost`. The waiver was refused, so nothing was lost.
- **Cause:** Both took an epoch whose members have lost their disks for a proven loss.
- **Fix:** `status` first names `mirror restore --chain`, unless that log was restored already. `verify` asks for the chain's losses, which the servers refuse as `unavailable` while the mirror has more, or is silent.
- **Test:** `TestReinstalledChainReportsNoLossOfWhatTheMirrorHas`.
