# audit2-2: a lost part hid every later frame of its stream

- **Found by:** a model acting as a tester, after a restore from the mirror. Another repeated it in 3 of 3 runs. v0.6 stated it as a limit.
- **How it showed:** A writer outlasted the outage, and went on acknowledging frames. `cat --allow-incomplete` returned only those before the lost part, and exited with 14. Later runs with the same spool were hidden too.
- **Cause:** R30 let a reader return nothing of a writer beyond a gap. The fix of [lost-part-1](lost-part-1.md) does not apply: this part had a receipt, so its writer has no bytes to send again.
- **Fix:** With `--allow-incomplete`, a reader [skips the frames of a lost part](../skipping-lost-frames.md) whose receipt a later part states, and names them. An earlier prototype could omit one
  intact frame per gap. Writers now mark the start of each frame, so that remains only for larger frames of v0.6.
- **Test:** `TestAllowIncompleteOmitsOnlyTheFramesOfLostParts`, `TestFollowerWithAllowIncompletePassesAMissingPart`, `TestResumedReadersSkipExactlyTheFramesOfLostParts`, `TestScripts`, and the restore seeds of the simulation.
- **Cost:** One byte for each part that starts a frame. A follower waits about 5 s at a gap.
