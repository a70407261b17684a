# block-3: after a waiver, damage on one server hid an intact object

- **Found by:** a model acting as a tester. It was a regression of the fix of [repair-4](repair-4.md).
- **How it showed:** A pack's end was lost everywhere, and waived. One more bad block on one server then made `get` answer `not_found`, and a `put` of other bytes succeeded.
- **Cause:** The declared range is the whole pack, and a lookup skipped every locally damaged run in a waived range. A catalog rebuild had the same mistake: the waiver covered any partial pack.
- **Fix:** A salvage compares the pack with the copy of every server, and records the blocks that stay invalid in the pack's catalog row. Only runs in those blocks are skipped,
  and a partial pack proves absence only with that record. Other damage is answered by a peer or with `unavailable`, and starts a repair.
- **Test:** `TestWaiverDoesNotCoverDamageOnOneServer`, `TestNewDamageInAWaivedPackIsRepaired`, `TestRowDigestOutlastsARestartWhileAServerIsDown`.
- **Cost:** One more read of a declared pack. A new flag and field in its catalog row. After a rebuild of the catalog or a transfer, a partial pack proves absence only once every server has answered.
- **Failed attempts:** None.

## Different damage in each copy of one block

- **How it showed:** After the waiver, one tail answered `not_found`, and the next returned the object.
- **Cause:** Repair copied only valid blocks. A run's index has its own checksum, so it could be intact in one server's copy of a lost block and skipped in another's.
- **Fix:** Before a server records lost blocks, it replaces each damaged index in them with a peer's intact one. It writes only to invalid blocks, and keeps their substitutes.
- **Test:** `TestServersAgreeOnAWaivedObjectInABlockWithDifferentDamage`, `TestWriteRunKeepsTheSubstitutes`.
- **Cost:** Each confirmation reads the pack's summary, and sends each peer at most one request per damaged index. The time was not measured. No format changes.

## New damage in a lost block

- **How it showed:** One server's copy of an intact index was destroyed inside a waived block. That server answered `not_found` for an object that a peer returned. If all copies were destroyed, all did, without a further waiver.
- **Cause:** A waiver's scope listed lost blocks, not lost indexes.
- **Fix:** The scope also lists the intact indexes in those blocks, as `intact_runs`, and the waiver does not cover them. Each server adds those that its peers report.
- **Test:** `TestServersAgreeOnAWaivedObjectAfterNewDamageInALostBlock` and `TestWaiverDoesNotCoverALaterLossInALostBlock` fail without it.
  The former had stopped showing the bug with the fix of [migrate-5](migrate-5.md), because it lost the block after the waiver. It now repeats the waiver. `TestServersAgreeOnAnObjectInABlockThatWasLostAfterTheWaiver` has the original sequence.
- **Cost:** An optional field in `salvage` and in a `DamageReport`. Each waiver reads the pack's summary, and the indexes in its lost blocks. The time was not measured.

## The waiver applied before its scope was exchanged

- **How it showed:** For a few seconds after a waiver, a server whose copy of an index was destroyed answered `not_found` for an object that its peers returned.
- **Cause:** Each server worked out for itself which runs a waiver let it skip.
- **Fix:** [No lookup skips a run](../waivers.md): a name with a catalog row is never absent. That replaced the recorded blocks, the scopes and `intact_runs` of the fixes above.
- **Test:** `TestServersAgreeOnAnObjectFromTheMomentOfAWaiver`.
- **Cost:** The name of an object whose index is lost stays unusable.
