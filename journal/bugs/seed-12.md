# seed-12: the simulation did not count a record in a partly damaged pack as a copy

- **Found by:** seeds 16048486 at b233949 and 16053942 at 527fc26.
- **How it showed:** A repeated keyed append reported 3 copies, and the check of R2 found 2.
- **Cause:** A fault of the simulation. The third member had received a pack with a block that no peer could supply. The record was intact in it, but the check accepted only whole batches of a pack.
- **Fix:** As for a segment, the record counts if its payload and its run's index equal those of the intact pack on the device.
- **Test:** Both seeds pass at their commits with only this change.
- **Cost:** None.
- **Failed attempts:** None.
