# `sync --runs` did not make a finished run durable during an outage

- **Found by:** a model that cut an instrument's power.
- **How it showed:** The cluster was unreachable, a run ended, and the instrument lost power 15 s later. After the reboot, `sync` named the emptied files and exited with 0.
- **Cause:** Only a run's own `Sync` flushed it, and that started only with a free slot and after three requests to the cluster.
- **Fix:** One task of the scheduler flushes the root while any run has a marker and no final result. It starts before the first request.
- **Test:** `TestPowerLossOfTheClient`, "many runs in an outage".
