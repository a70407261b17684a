# K8: a rollback of the registry

Partly fixed.

- **Nodes that disagree:** Each node compares its keys with the others. It rejoins if a majority differs from it. Otherwise it adds an error to its etcd
  status, and `status` warns. The tests damage a database (upgrade-9.md, `TestNodesThatDisagreeWithoutAMajorityReportIt`); none shows this with a rolled-back majority.
- **P4 with a one-member epoch:** Open. The script registry_rollback_revives_one_member_epoch shows it, and its control does not. Server C is the only member
  of epoch 2, A and B commit epoch 3 without reaching C and stop, and the registry returns to epoch 2. C then serves a read in epoch 2. Its bytes are correct.
- **Why no fix keeps the other promises:** C and the registry then have exactly the state of a run in which A and B never started, and in which R13
  requires C to serve. To tell the runs apart, epoch 3 would have to seal C first. A and B could then take no append while C is down, which breaks P5.
- **P4 before a one-member epoch:** Open; seed 14001540 at 3a07730 shows it. B alone commits epoch 2, the registry returns to epoch 1, and A and C, cut off from B,
  confirm epoch 1 through the registry. They cannot tell that from a crash of B. No fix was attempted, and the simulation does not excuse it.
- **Forked epochs:** See record-7.md.
- **Restored files:** A node [no longer resumes from a copy](../registry-stamp.md), so only a snapshot of the devices still causes this. `TestRestoredNodesDoNotResume` fails without that.
- **What the old epoch answers:** Only committed bytes. A one-member epoch seals provisionally, so a later receipt, the range after an earlier one, an unknown name and a listing are all
  `unavailable` (`TestR16RevivedOneMemberEpochReportsNoAbsence`). In the second case the lost epoch is read-only, so there is no later write to hide.
- **Options that were examined again:** Comparing the parent ([registry-parent](registry-parent.md)) does not help, since nobody appends. A server that remembers the registry's highest revision
  does not either: C has seen none after the snapshot. A lease would make safety depend on a clock, and a snapshot of a machine restores that too. Only giving up the reads of a lone survivor would end it.
