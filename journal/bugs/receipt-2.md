# receipt-2: a commit record with a flipped bit is skipped after a lost header (open)

- **Found by:** a model acting as a tester.
- **How it showed:** All members crashed. Each lost the header of the last batch, and one bit of the position in its commit record. The receipt read `unwritten` instead of `data_lost`.
- **Cause:** `LocateDamage` finds the next header only by its exact position.
- **Fix:** None.
- **Test:** `receipt_flipped_commit_record_is_skipped.py`, which is expected to fail.
- **Cost:** None.
- **Failed attempts:** None was built. Correcting bits at every block would accept a payload that imitates a header with one wrong bit, since the head excludes only exact imitations (storage-6). A fix must first widen that exclusion.
