# probation-3: a second member was removed again for a disk hang that had ended

- **Found by:** a model acting as a tester.
- **How it showed:** One server was down, and another's disk hung for 8 s. Its return took 3 epochs instead of 1, in 3 of 3 runs. The chain was read-only for about 30 ms more.
- **Cause:** A member reports the duration of its last log write for 2 s. One timer covered all epochs, so the write that had hung in the previous epoch counted against the new one, from the moment of the admission.
- **Fix:** Each epoch has its own timers for batches and marks, and a member reports only those. That also replaced the two checks that excluded a running write of an earlier epoch.
- **Test:** `TestP5WriteOfAnEarlierEpochRemovesNoMember`. The script `probation_ended_hang_removes_member` counted 1 epoch.
- **Cost:** Two more clock readings per sync.
