# restore-2: a registry node with a damaged log or database exits after a restart of all nodes (open)

- **Found by:** a model acting as a tester. 785233b has it too.
- **How it showed:** All three nodes were killed, and one bit of one node's write-ahead log was flipped. That node started before the other two had a quorum, and exited with 1 (`walpb: crc mismatch`) instead of rejoining (O21).
  A deleted `snap/db` or an overwritten first sector of the log made etcd panic. The next start rejoins once the others have a quorum, so the shipped systemd unit hides the bug.
- **Cause:** Without a quorum, `selectMode` chooses `modeResume` for any directory that has a write-ahead log. `runMember` in `internal/registry/embedded/node.go` restarts after an error of
  `installReceivedSnapshot` or `startEtcd` only in `modeJoin`, and does not recover a panic of `StartEtcd`.
- **Fix:** None was tried.
- **Test:** `restore_damaged_registry_node_exits.py` is expected to fail.
- **Cost:** None.
