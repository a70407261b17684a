# upgrade-5: A damaged `cluster-map` blocked a rebuild

- **Found** by a model acting as a tester. The server refused every token, and so counted as down.
- **Cause.** Without a map it knew no peer, and the registry was empty.
- **Fix.** When the registry fails, it asks the members of its last 256 epochs, and installs the newest map with its revocation lists. A failed store
  of a map or revocation list is retried every 3 s. [admin-1](admin-1.md) covers a destroyed chain.
- **Test.** TestR16DamagedMapIsFetchedWithoutTheRegistry and its mutant, and TestFailedStoreOfAMapAndItsListIsRetried. upgrade_rebuild_refuses_server_without_map passes.
- **Cost.** None.
