# A pass of `sync --runs` took time quadratic in the number of runs

- **Found by:** a model acting as a tester.
- **How it showed:** 15,000 stored runs took 69 s of CPU time.
- **Cause:** Each finished attempt visited and sorted all runs, and so did each new run.
- **Fix:** The due runs are queued once for each scan, and the attempts have a set of their own.
- **Test:** The script, since it is a matter of speed.
- **Cost:** A retry starts at the next scan.
