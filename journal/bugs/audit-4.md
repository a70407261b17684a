# audit-4: a rolling restart failed a large append from a slow uplink

- **Found by:** a model acting as a tester.
- **How it showed:** An append of 8 MiB at 2 Mbit/s ended `unavailable` while three servers were drained and restarted, 15 s apart.
- **Cause:** Each epoch ends the attempt in flight, and the transfer time of only 3 failed attempts counted as progress.
- **Fix:** The transfer time of up to 32 attempts that a newer epoch ends counts too.
- **Test:** `TestSlowAppendOutlastsEpochChanges`. The tester's append succeeded after 143 s and 6 epoch changes.
- **Cost:** Endless epoch changes fail such an append later. Each epoch still restarts the upload: to avoid that, a head would have to accept a write of an earlier epoch.
- **Failed attempts:** None.
