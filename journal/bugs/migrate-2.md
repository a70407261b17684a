# migrate-2: one member's failed archive disk ended in `no_space`

- **Found by:** a model acting as a tester.
- **How it showed:** The only archive disk of one member failed, and its log disk filled. Appends got `no_space`, although the two other members had space.
  The first remedy of `status` was `add-chain`.
- **Cause:** Without a working archive disk, a server is full once its log disks are. A full member stays in its epoch, and makes the chain full.
- **Mitigation:** `status` names the cause and advises `admin drain`, if the other members are 2 complete copies with space. That remains for a chain with servers of v0.6.
- **Fix:** Such a member reports a [storage fault](../impaired-members.md) once its log disks are nearly full, and stays out of the chain. It causes no handover.
- **Test:** `TestP5FullMemberWithoutAWorkingArchiveDiskIsRemoved`, `TestMembersWithTheSameStorageFaultStay`, `TestFaultOfOneMemberIsNoReasonForAHandover`. In the tester's script the append gets 2 copies without a drain.
- **Cost:** 2 copies until the server has a disk or a replacement.
