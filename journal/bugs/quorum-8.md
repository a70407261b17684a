# quorum-8: restarting registry nodes copied a damaged database

- **Found by:** a model acting as a tester.
- **How it showed:** A damaged node became the leader, and the third node copied it. The difference lasted until the intact node restarted and copied it too. A chain then formed no epoch.
- **Cause:** A joining node discarded its data for the leader's database without checking that, and a node rejoined only if a majority differed from it.
- **Fix:** Before it discards its data, a node validates every entry and latest number of the leader. If one is damaged, it moves that role to an intact voter. Should damage reach a majority all the same, the damaged nodes rejoin from the intact one, one at a time.
- **Test:** `TestRestartedNodesDoNotCopyADamagedLeader`, which failed 3 of 3 runs without the check, and `TestDamagedMajorityCopiesTheIntactNode`, in test/registry.
- **Cost:** A join first reads all keys of the leader. If that read fails for 15 s, the node joins without it.
- **Failed attempts:** None. If all other voters are damaged, the node warns and joins: it cannot vote with its own disk, which may be old, so waiting would repair nothing.
- **The last intact database:** Such a join deleted it. It is now renamed to `preserved/`, which `TestOnlyIntactNodePreservesItsDatabaseAcrossARestart` checks. The node still cannot vote with it, so the registry needs a rebuild, as after any damaged majority. No test has a leader whose keys cannot be read.
