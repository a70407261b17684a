# runbook-12: automatic replacement took a spare that was down

- **Found by:** a model acting as a tester.
- **How it showed:** After `declare-lost server`, the chain got a stopped spare and kept 2 copies, although another spare ran.
- **Cause:** The chain, and the command's prediction, took the first spare in another failure domain without asking it.
- **Fix:** Before it commits the change, a member asks the spare for its status, and applies the check of `admin replace`. After a failure it tries the other spares in turn. The prediction applies the same check.
- **Test:** `TestOnlyARunningSpareReplacesALostServer` and `TestPredictReplacement`. The script runbook_dead_spare_is_chosen passes.
- **Cost:** Each silent spare that precedes a running one delays the replacement by up to 6 s.
- **Failed attempts:** None.
