# instrument-14: a modification time outside 1678 to 2262 overflowed

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** A file of 1601 was stored with a time in 2185.
- **Cause:** The time became nanoseconds before the client's range check.
- **Fix:** Such a time counts as unknown, and is not stored.
- **Test:** `TestLocalFiles/unrepresentable_time`.
- **Cost:** None.
- **Failed attempts:** None.
