# upgrade-3: Running clients never reached a chain that was rebuilt without a server

- **Found** by a model acting as a tester. A gateway answered 503 until an unrelated epoch change.
- **Cause.** A client adopted only higher epoch numbers, and the rebuild reused those that only the lost server knew.
- **Fix.** A cached projection that names a lost server yields to any that does not. A client learns of the loss from the map, so a rebuild with
  `--lost` skips 1,000 map versions, which only the lost servers may have known.
- **Test.** TestClientLeavesAnEpochThatOnlyALostServerKnew and TestRebuiltMapSupersedesVersionsThatOnlyALostServerKnew. upgrade_rebuild_lost_strands_clients passes.
- **Cost.** None.
- **Remains.** A client of an earlier release still needs a restart, as `upgrade_rebuild_lost_strands_old_client.py` shows.
  By the code, so does one that cached a chain which the rebuilt map lacks.
- **Attempts at the remainder,** one run each. Clients of 40110fd and 785233b adopt only a higher epoch (`observeProjection`), so the chain must pass the cached number.
  - *Failed:* a chain with a lost server changed epochs until it passed the `KnownEpoch` of a topology request. The script still showed the bug. Those clients
    send that number only in probes of the cached epoch's members (`probeServer`), and 0 in every other request.
  - *Works within a limit, not landed:* the chain advances by 8 epochs after the rebuild. The script passed. With 12 restarts of the lost server instead of 2, it showed
    the bug again. No survivor knows the number to pass, and a history has no gaps, so each number costs an epoch change. The prototype had no other test.

**Closed.** It needs a program from before 2f5e6884, which is [no longer supported](../release-versions.md). Its script is in commit 2f5e6884.
