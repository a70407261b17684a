# migrate-2: one member's failed archive disk ends in `no_space` (open)

- **Found by:** a model acting as a tester.
- **How it showed:** The only archive disk of one member failed, and its log disk filled. Appends got `no_space`, although the two other members had space.
  The first remedy of `status` was `add-chain`.
- **Cause:** Without a working archive disk, a server is full once its log disks are. A full member stays in its epoch, and makes the chain full.
- **Mitigation:** `status` names the cause and advises `admin drain`, if the other members are 2 complete copies with space. It no longer advises `add-chain` for that chain.
- **Test:** `TestRemedyForAFullMemberWithoutArchiveDisk`. In `migrate_failed_archive_disk_fills_chain.py`, an append after the drain gets 2 copies.
- **Still open:** The member is not removed automatically. By the code, the chain meanwhile hands its slots to any other with space, which is permanent.
- **Failed attempts:** None. Automatic removal was not tried. It needs a heartbeat field and a membership rule that keeps such members if too few others remain.
