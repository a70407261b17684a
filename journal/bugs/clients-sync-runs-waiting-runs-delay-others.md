# Runs that only waited for their settle time delayed the others

- **Found by:** a model acting as a tester.
- **How it showed:** Behind 16 changing runs, one of 4 bytes was stored after 43 s instead of 11.
- **Cause:** A pass kept its slot while it slept.
- **Fix:** While other runs are queued, such a pass ends, and the next one continues its settle time if the tree is the same. Keeping the pass alive without a slot would have cost descriptors and memory for each run.
- **Test:** `TestSyncRuns/settling_runs_keep_no_slot`.
- **Cost:** A suspended run is probed for writers only at both ends of its settle time. A write in between still restarts that.
