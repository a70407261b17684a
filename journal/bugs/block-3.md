# block-3: after a waiver, damage on one server hid an intact object

- **Found by:** a model acting as a tester. It was a regression of the fix of [repair-4](repair-4.md).
- **How it showed:** A pack's end was lost everywhere, and waived. One more bad block on one server then made `get` answer `not_found`, and a `put` of other bytes succeeded.
- **Cause:** The declared range is the whole pack, and a lookup skipped every locally damaged run in a waived range. A catalog rebuild had the same mistake: the waiver covered any partial pack.
- **Fix:** A salvage compares the pack with the copy of every server, and records the blocks that stay invalid in the pack's catalog row. Only runs in those blocks are skipped,
  and a partial pack proves absence only with that record. Other damage is answered by a peer or with `unavailable`, and starts a repair.
- **Test:** `TestWaiverDoesNotCoverDamageOnOneServer`, `TestNewDamageInAWaivedPackIsRepaired`, `TestLostBlocksOutlastARestartWhileAServerIsDown`.
- **Cost:** One more read of a declared pack. A new flag and field in its catalog row. After a rebuild of the catalog or a transfer, a partial pack proves absence only once every server has answered.
- **Failed attempts:** None.
- **Remaining:** The unit is a block of 4 KiB. If each copy of one block is damaged in other bytes, servers can disagree on whether a waived record in it exists. In `TestServersAgreeOnAWaivedObjectInABlockWithDifferentDamage` with `-open-bugs`, one tail answers `not_found`, and the next returns the object. No fix was tried.
