# audit-6: a member without a catalog caused a new epoch every 5 s

- **Found by:** a model acting as a tester.
- **How it showed:** After a crash of a whole chain, one server restarted with a read-only log disk. Each epoch said that it was accounted for, and the seal stayed provisional.
- **Cause:** A seal hears only a member with a catalog, but the heartbeat that announces such a report lacked that condition.
- **Fix:** The heartbeat has it too.
- **Test:** `TestPendingMemberWithoutACatalogCausesNoEpochs` in test/rules.
- **Cost:** None.
- **Failed attempts:** None.
