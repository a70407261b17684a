# upgrade-3: Running clients never reached a chain that was rebuilt without a server

- **Found** by a model acting as a tester. A gateway answered 503 until an unrelated epoch change.
- **Cause.** A client adopted only higher epoch numbers, and the rebuild reused those that only the lost server knew.
- **Fix.** A cached projection that names a lost server yields to any that does not. A client learns of the loss from the map, so a rebuild with
  `--lost` skips 1,000 map versions, which only the lost servers may have known.
- **Test.** TestClientLeavesAnEpochThatOnlyALostServerKnew and TestRebuiltMapSupersedesVersionsThatOnlyALostServerKnew. upgrade_rebuild_lost_strands_clients passes.
- **Cost.** None.
- **Remains.** A client of an earlier release still needs a restart, as `upgrade_rebuild_lost_strands_old_client.py` shows.
  By the code, so does one that cached a chain which the rebuilt map lacks.
