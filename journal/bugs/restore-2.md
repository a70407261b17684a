# restore-2: a registry node with a damaged log or database exited after a restart of all nodes (fixed)

- **Found by:** a model acting as a tester. 785233b has it too.
- **How it showed:** All three nodes were killed, and one bit of one node's write-ahead log was flipped. That node started before the other two had a quorum, and exited with 1 (`walpb: crc mismatch`) instead of rejoining (O21).
  A deleted `snap/db` or an overwritten first sector of the log made etcd panic. The next start rejoins once the others have a quorum, so the shipped systemd unit hides the bug.
- **Cause:** Without a quorum, `selectMode` chose `modeResume` for any directory with a write-ahead log, and etcd ends the process if it cannot open its files.
- **Fix:** Before it resumes, a node reads its log, traverses its database and compares that with the log's snapshot. If that fails, it logs why and waits for the others' quorum. The node of a one-node registry exits with that message.
  Recovering from the failure of `StartEtcd` was rejected from its source: it calls `os.Exit`, opens the database on another goroutine, and leaks its listener and file lock on a panic.
- **Limit:** bbolt has no checksums. A flipped bit that leaves the leaves' keys in order, as in a branch page's key or a member's record, can still end the process. The next start rejoins once the others have a quorum.
- **Test:** `TestDamagedNodeRejoinsAfterARestartOfAllNodes`, with six kinds of damage, and `TestOnlyNodeExitsIfItIsDamaged`. All failed before.
- **Cost:** A node that resumes traverses its database once more. Not timed.
