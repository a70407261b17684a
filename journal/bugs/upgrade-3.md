# upgrade-3: Running clients never reached a chain that was rebuilt without a server

- **Found** by a model acting as a tester. A gateway answered 503 until an unrelated epoch change.
- **Cause.** A client adopted only higher epoch numbers, and the rebuild reused those that only the lost server knew.
- **Fix.** A cached projection that names a lost server yields to any that does not. Old clients, and those that cached a forked map version, still
  need a restart.
- **Test.** TestClientLeavesAnEpochThatOnlyALostServerKnew. upgrade_rebuild_lost_strands_clients passes.
- **Cost.** None.
