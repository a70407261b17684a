# A repeated keyed append beside a supplement failed, and stopped listings

- **Found by:** a model acting as a tester of [supplements](../supplements.md).
- **How it showed:** The repeat of a restored blob's append was always `unavailable`, and copied the pack's range on each server. Listings were then `unavailable` until a `verify`.
- **Cause:** A batch in a supplement did not count as held, so the head patched the members. Each patch left a segment, which nothing scanned.
- **Fix:** A member confirms such a batch by reading it back. A failed patch updates the supplement.
- **Test:** `TestRepeatedKeyOfARestoredBlobGetsItsReceipt`. It does not reach the patch.
- **Cost:** None without a supplement.
