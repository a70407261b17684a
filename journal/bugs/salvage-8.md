# salvage-8: damage to a running registry node's WAL went unnoticed

- **Found by:** a model acting as a tester.
- **How it showed:** One sector of the WAL was overwritten on two of three running nodes. After a restart of all nodes 70 s later, those two exited, and the registry had no quorum.
- **Cause:** etcd reads its WAL only at a start. The nodes compared only their databases.
- **Fix:** Each node reads its WAL every 5 s to 1 h, by its last index. After two failures in a row, it removes its member while that still runs, and rejoins. It first waits until all other nodes are voters with its keys, and a lease admits one node at a time.
- **Test:** `TestRunningNodesReplaceADamagedWAL` and `TestNodeWithADamagedWALStaysWhileAnotherIsDown` in test/registry. Both fail without the periodic read.
- **Cost:** Those reads, and a node without a vote while it rejoins. A registry of one node only logs a warning. Damage to a majority since the last read still needs a rebuild.
- **Failed attempts:** None.
