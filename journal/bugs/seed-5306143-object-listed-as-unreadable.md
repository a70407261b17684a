# An object was listed as `unreadable` while an unused segment still had its record

- **Found by** seed 5306143 of `TestSeeds`, and examined by a model. **Open.** The history checker reports `P2: object "load/objects/0/2" has two values`.
- **What happened.** Three faults damaged the same block of a pack on all three servers. The third server still had those batches in unused segments, and had just restarted with a corrupt catalog.
  A listing returned the object with only its name, as the client does for an `unreadable` one. 21 ms later the head had restored the pack, and a conflicting put got the object's true size and checksum.
- **Cause.** No second value was stored or returned. The history's recorder drops `IsUnreadable`, so the checker reads such an entry as an empty object.
  R8 allows that entry once the damage of an index is found. But `completePage` means to fail while a server may still have the index, and a peer's lookup apparently ignores its unused segments. That last step was not confirmed.
- **Not fixed.** Either the listing should be `unavailable` until the unused segments have been searched, or the checker should accept the entry while every indexed copy is damaged. The checker is unchanged. The seed was not run on v0.6.
