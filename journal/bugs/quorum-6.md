# quorum-6: an old server dropped the waiver of an epoch

- **Found by:** a model acting as a tester.
- **How it showed:** With one chain on 785233b, `declare-lost range --waive-proof` for an upgraded chain exited with 0, and the map had no `waived_epochs`.
- **Cause:** An old server omits unknown fields from each map that it commits or relays.
- **Fix:** The command refuses to waive an epoch while a server or spare of an earlier release answers. A new map format would have stopped the old chains' epoch changes.
- **Test:** `TestWaiverOfAnEpochNeedsUpgradedServers`.
- **Cost:** Such a seal stays provisional until the upgrade has ended.
- **Failed attempts:** None.
- **Remainder:** An old server that does not answer is not checked. If it returns and changes the map before the seal is final, the waiver must be repeated. `quorum_returning_old_server_drops_waiver.py` shows that.

**Closed.** It needs a program from before 2f5e6884, which is [no longer supported](../release-versions.md). Its script is in commit 2f5e6884.
