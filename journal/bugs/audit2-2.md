# audit2-2: a lost part hides every later frame of its stream (a stated limit)

- **Found by:** a model acting as a tester, after a restore from the mirror. It showed in both of two runs, and the control passed.
- **How it shows:** A writer outlasts the outage, and goes on acknowledging frames. `cat --allow-incomplete` returns only those before the lost part, and exits with 14. Later runs with the same spool are hidden too.
- **Cause:** R30 lets a reader return nothing of a writer beyond a gap.
- **Why it stays:** The fix changes that rule. A prototype resumed at the next certain start of a frame, only with `--allow-incomplete`, after a waiver, and for a part that is proven lost.
  It returned the later frames, but could omit one intact frame per gap. R30 stays, so the restore page states the limit, and says to restart each stream with a new spool and prefix.
  The fix of [lost-part-1](lost-part-1.md) does not apply: this part had a receipt, so its writer has no bytes to send again.
