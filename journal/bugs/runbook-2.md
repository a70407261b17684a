# runbook-2: `undrain` after a long drain retired the server

- **Found** by a model acting as a tester. A spare replaced the healthy server at once.
- **Cause.** The drained time counted as time away.
- **Fix.** Every monitor restarts the spare delay while a server is drained. A head's own pause still counts: `MeasureSince` would restart the 4 hours
  at every pause of a second.
- **Test.** TestUndrainedServerIsNotReplaced. runbook_undrain_retires_server passes.
- **Cost.** None.
