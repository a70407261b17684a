# runbook-11: A repeated `declare-lost disk --wait` returned at once

- **Found** by a model acting as a tester. It exited with 0 while 252 MB were missing.
- **Cause.** The plan of an already lost disk had nothing to wait for.
- **Fix.** It waits as the first one does.
- **Test.** TestWaitLastsUntilTheCopyIsComplete. runbook_repeated_wait_returns_early passes.
- **Cost.** None.
