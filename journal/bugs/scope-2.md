# scope-2: a waiver of a range that was already declared recorded no scope

- **Found by:** a model acting as a tester, as a gap in the fix of [migrate-5](migrate-5.md).
- **How it showed:** After a later loss and a catalog rebuild, an acknowledged object was `not_found`, and its name took other bytes.
- **Cause:** A change of only the waivers started no salvage, which records the scopes.
- **Fix:** The waived ranges and `waiver_version` are part of `salvageInput`.
- **Test:** That of [scope-3](scope-3.md), which has the same cause, covers `waiver_version`. Only the tester's script covered the waived ranges; it passes.
- **Cost:** One more salvage per waiver.
- **Failed attempts:** None.
