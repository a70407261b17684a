# receipt-2: a damaged commit record was skipped after a lost header

- **Found by:** a model acting as a tester.
- **How it showed:** All members crashed. Each lost the header of the last batch, and one bit of the position in its commit record. The receipt read `unwritten` instead of `data_lost`.
- **Cause:** `LocateDamage` found the next header only by its exact position in one copy.
- **Fix:** It also stops at metadata that a merge or one corrected bit makes valid. So that no payload passes for that, the head pads past every block whose
  magic, log and offset are within one bit of a header's ([storage-6](storage-6.md)). A segment with a nearly equal magic in a payload is not reused.
- **Test:** `TestR1DamagedCommitRecordIsFoundAfterALostHeader`, `TestDamageEndsAtAHeaderWithAFlippedBit`, `TestDamageDoesNotEndAtAnImitationWithAFlippedBit`.
- **Cost:** A blob that is built from imitations can force about 17 times its size in empty batches, by calculation, instead of its size. A greedy
  construction of 8 MiB forced 43 MiB in a rule script, without an epoch change. The open log of an earlier head can have an imitation with one wrong bit.
- **Failed attempts:** None. Rejected: excluding only the offset at which the imitation's checksum matches. The checksum can cover later sectors, which a torn write turns into predictable zeros.
