# seed-14: a server does not complete the repair of a pack whose first block no peer supplies (open)

- **Found by:** seed 16128721 of the simulation, at a7b095f.
- **How it showed:** One server still lacked 60 KiB of a log at the simulation's limit for convergence. It retried every second, without an alarm.
- **Cause:** Not diagnosed. No peer supplied a valid first block of the pack, or those batches. It is unknown whether their blobs stay readable, and whether this is a regression.
- **Fix:** None was tried.
- **Test:** `simulation_pack_repair_does_not_end.py` runs that seed, and is expected to fail.
- **Cost:** None.
