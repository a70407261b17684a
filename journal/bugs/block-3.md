# block-3: after a waiver, damage on one server hid an intact object

- **Found by:** a model acting as a tester. It was a regression of the fix of [repair-4](repair-4.md).
- **How it showed:** A pack's end was lost everywhere, and waived. One more bad block on one server then made `get` answer `not_found`, and a `put` of other bytes succeeded.
- **Cause:** The declared range is the whole pack, and a lookup skipped every locally damaged run in a waived range. A catalog rebuild had the same mistake: the waiver covered any partial pack.
- **Fix:** A salvage compares the pack with the copy of every server, and records the blocks that stay invalid in the pack's catalog row. Only runs in those blocks are skipped,
  and a partial pack proves absence only with that record. Other damage is answered by a peer or with `unavailable`, and starts a repair.
- **Test:** `TestWaiverDoesNotCoverDamageOnOneServer`, `TestNewDamageInAWaivedPackIsRepaired`, `TestLostBlocksOutlastARestartWhileAServerIsDown`.
- **Cost:** One more read of a declared pack. A new flag and field in its catalog row. After a rebuild of the catalog or a transfer, a partial pack proves absence only once every server has answered.
- **Failed attempts:** None.

## Different damage in each copy of one block

- **How it showed:** After the waiver, one tail answered `not_found`, and the next returned the object.
- **Cause:** Repair copied only valid blocks. A run's index has its own checksum, so it could be intact in one server's copy of a lost block and skipped in another's.
- **Fix:** Before a server records lost blocks, it replaces each damaged index in them with a peer's intact one. It writes only to invalid blocks, and keeps their substitutes.
- **Test:** `TestServersAgreeOnAWaivedObjectInABlockWithDifferentDamage`, `TestWriteRunKeepsTheSubstitutes`.
- **Cost:** Each confirmation reads the pack's summary, and sends each peer at most one request per damaged index. The time was not measured. No format changes.

## Remaining

The catalog records lost blocks, not lost indexes. New damage inside a recorded block therefore counts as waived, and that server answers `not_found` for an object that a peer returns.
`TestServersAgreeOnAWaivedObjectAfterNewDamageInALostBlock` shows it with `-open-bugs`. A fix needs the lost indexes in the catalog row, because a waiver must outlast a restart
while a server is down. That format change was not tried.
