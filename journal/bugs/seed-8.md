# seed-8: the simulated operator missed the replaced disk of a starting server

- **Found by:** seed 14014207 of `TestSeeds` at commit 3c0e515.
- **How it showed:** The probe of chain 0 got `unavailable` for 30 s, since a seal was provisional (P5).
- **Cause:** The simulation, not the server. A log disk was formatted while the other disks were unreadable, so they still listed its predecessor.
  The seal then waits for an operator's declaration, and so does the retry of a pinned append (reply-1).
  The server was starting when the faults stopped, so the operator saw no missing disk and declared it only after the probe had failed.
- **Fix:** The operator waits for the status of a server that may need a declaration or a format. That wait counts toward the 15 s of the first probe.
- **Test:** `TestOperatorDeclaresTheReplacedDiskOfAStartingServer` fails in 8 of 10 seeds without the fix, also at 144d5ae.
  The seed passes at 3c0e515 with only the simulation changed.
- **Cost:** None.
- **Failed attempts:** None.
