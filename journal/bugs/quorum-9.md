# quorum-9: a spare that did not reach the registry never joined its chain

- **Found by:** a model acting as a tester.
- **How it showed:** The chain took that spare, and stayed at 2 copies.
- **Cause:** A server in no chain got maps only from the registry.
- **Fix:** After each failed poll, it asks a random server of its map. That needs an earlier map.
- **Test:** `TestSpareWithoutTheRegistryJoinsItsChain`.
- **Cost:** During an outage of the registry, a spare sends one more request per poll, and keeps those connections.
- **Failed attempts:** None.
