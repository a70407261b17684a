# An earlier owner compared a write with a superseded record

- **Found by:** reading the code after [trial-8](trial-8.md), then reproduced by its test.
- **How it showed:** A gap was waived, its slots were handed over, a name took new bytes on the next owner, and the gap was restored. For a client whose map predated the handover,
  the earlier owner confirmed the old bytes as the object's.
- **Cause:** A head answered from its own record without asking the later owners.
- **Fix:** Before a head uses a name or key of a range that was ever waived, it asks every later owner of the slot, and refers the client to one that has a record. The present owner answers from its tail, in a confirmed epoch.
  Referring the client to the owner instead would need a flag in each write, or the two chains would refer to each other for ever. Released clients lack that flag.
- **Test:** `TestR8EarlierOwnerDoesNotCompareWithASupersededRecord`.
- **Cost:** Repeating such a write takes one more round trip, and is `unavailable` while a later owner is.
