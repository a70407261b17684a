# status-7: the capacity warning adds peaks of different times, and vanishes after a restart

- **Found by:** a model acting as a tester.
- **How it showed:** Two chains that took at most 63 MB/s in turn gave "a peak of 83 MB/s". The warning ended when a chain restarted.
- **Cause:** Each server keeps one peak per day, in memory, and `status` adds the chains' peaks of one day.
- **Fix:** None; a fix is possible but was not built. Servers would keep the week's 60,480 aligned windows in a new file, and `status` would ask every chain for its rate in the other chains' peak windows. That needs a new request and a new file format.
- **Test:** `status_restart_forgets_peak.py`, which is expected to fail, shows the second part.
- **Cost:** None.
- **Failed attempts:** Rejected on paper: hourly peaks still add different times; adding only peaks of the same window misses a steady load on all chains; and sending the whole series makes each status far larger.
