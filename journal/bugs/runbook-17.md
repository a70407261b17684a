# runbook-17: `drain HOST` skipped a retiring server

- **Found** by a model acting as a tester. It passed without its guard, and the chain became read-only.
- **Cause.** A host's retiring servers were dropped from the selection.
- **Fix.** `drain` checks the copies without them, and `undrain` waits for those that answer. Their state does not change, so they leave the epoch
  only when they stop.
- **Test.** TestPlansDescribeCopiesOrRefuse, TestWaitLastsUntilTheCopyIsComplete. runbook_drain_skips_retiring_server passes.
- **Cost.** None.
