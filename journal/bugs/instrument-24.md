# instrument-24: one of two markers was stored although the other failed

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** `sync` said "the marker is not stored", but had stored one match.
- **Cause:** The matches were stored one by one.
- **Fix:** `checkStorable` first compares each with its name.
- **Test:** `TestLocalFiles/conflict_among_markers`.
- **Cost:** None.
- **Failed attempts:** None.
