# upgrade-9: one flipped bit in one registry node stopped a chain

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** Every proposal failed on a damaged projection, although two nodes were intact.
- **Cause:** etcd does not checksum its database. The client stayed with the node that answered last, and the value was verified one layer above the choice of a node.
- **Fix:** Each attempt validates its entries, and a damaged one fails that node. A `latest/` number has no checksum, so its transaction also counts the entries at and above it. Each node compares all keys with the others periodically, and rejoins if a majority agrees on other ones (`waitForDivergence`), unless those have more damaged entries.
- **Test:** `TestDamagedNodeIsBypassedAndThenRejoins`.
- **Cost:** A second request whenever a latest number has changed. A node reads the other nodes' keys every 5 s, or at an average of 200 kB/s if that is less often ([ci-1](ci-1.md)).
- **Failed attempts:** None.
