# record-11: A returning server stopped its chain while the registry was full

Found by a model acting as a tester. The members were sealed for its admission, and the commit failed with `database space exceeded`.

**Cause.** A proposer checked only that the registry could be read.

**Fix.** Before an optional change the proposer appends the current epoch again. That stores nothing, but etcd charges a transaction for its
larger branch (`costTxn`), so it is refused like the commit. Unlike a query of the alarm, it needs no connection to every node.

**Test.** `TestP5OptionalChangeWaitsWhileTheRegistryRefusesWrites`.

**Cost.** One more registry transaction per optional change. A registry that fails between this check and the commit still stops the chain
until it returns: a seal cannot be undone, because the commit may have succeeded.
`TestChainServesIfTheRegistryFailsDuringAnOptionalChange` with `-open-bugs` shows that remainder.
