# quorum-5: a damaged key on one registry node let an epoch be committed twice

- **Found by:** a model acting as a tester.
- **How it showed:** After a restart, the node lacked the last epoch. A lagging server committed its own there, and the chain halted.
- **Cause:** A read validated the entries that it got, but a damaged key leaves the range.
- **Fix:** The same transaction reads the stream's latest number. A node whose entries end elsewhere fails, unless every node does. A proposal always reads first.
- **Test:** `TestNodeWithADamagedKeyIsBypassed` in test/registry.
- **Cost:** Each read of the registry covers one more key.
- **Failed attempts:** None.
