# delta-5: the repair of a registry node copied a leader with other damage

- **Found by:** a model acting as a tester.
- **How it showed:** One node had a flipped bit in a projection, and the leader one in that entry's key. The first copied the leader, and both then outvoted the intact node.
- **Cause:** A key without `/entries/` counted as valid, and a page of equal length without invalid entries as intact.
- **Fix:** A key that names neither an entry nor a latest number is damage. The source of a repair must also have each of the node's valid pairs, and the key or value of each damaged one.
- **Test:** `TestMajorityWithADamagedKeyDoesNotOutvoteTheIntactNode` and `TestPageWithOtherDamageIsNoSourceOfARepair`.
- **Cost:** A node does not repair itself from a leader whose page also differs in a pair that passes validation. `status` warns of the difference.
- **Failed attempts:** None.
