# A failed disk waited for its own pack transfer

- **Found by:** the simulation (seed 9291000421), and then by a tester (a model) on real processes. It is found-54.
- **How it showed:** An archive disk stayed failed, and a seal provisional, for 23 to 34 s after its errors had ended.
- **Cause:** A circular wait. The transfer waited for an index, indexing needs a usable disk, and a disk with a task was not probed.
- **Fix:** A failing disk is probed unless a call to it is in progress. That ends every such wait, whatever the task waits for.
- **Test:** `TestFailedDiskRecoversWhileItsTaskWaits`.
- **Cost:** None.
