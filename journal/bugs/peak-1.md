# peak-1: keyed appends at the peak break P5 after a cut (open)

- **Found by:** a model, in one run at full size at 0eab7197. No other build ran that load.
- **How it showed:** The backlog took 39 s, and 10,726 appends failed on the 26 load machines whose results remain.
- **Cause:** Not established. [The run's entry](../backlog-time.md#other-loads-and-faults) has the measurements and the leads.
- **Fix:** None was tried.
