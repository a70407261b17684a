# quorum-8: restarting registry nodes copied a damaged database

- **Found by:** a model acting as a tester.
- **How it showed:** A damaged node became the leader, and the third node copied it. The difference lasted until the intact node restarted and copied it too. A chain then formed no epoch.
- **Cause:** A joining node gets the leader's database, and a node rejoined only if a majority differed from it.
- **Fix:** Partial. A damaged leader passes its role to an intact node, and the damaged nodes then rejoin one at a time. A restart of the last intact node before that still loses its copy. A full fix would validate all keys of the quorum before a node discards its data.
- **Test:** `TestDamagedMajorityCopiesTheIntactNode` in test/registry. `quorum_registry_restart_spreads_damage.py` is expected to fail: it showed the remainder in 4 of 4 runs.
- **Cost:** None.
- **Failed attempts:** None.
