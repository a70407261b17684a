# object-4: `sync` without `--marker` ignores a reservation

- **Found by:** a model acting as a tester.
- **How it showed:** It added another directory's files to a finished run, and exited with 0.
- **Cause:** Only `sync --marker` examines `NAME/.sync-marker`.
- **Fix:** It stores a constant in place of [the list](../run-identity.md), so each mode finds the object taken. That needs one chain, and no lookup of a key.
- **Test:** `TestRunIdentity/modes_exclude_each_other` in test/cli. It fails on the earlier code.
- **Failed attempts:** Reading the prefix at the start was undone. That read needs every chain: with one of two chains down, 0 of 16 passes over one file succeeded, against 6 before.
  It also caused reserve-4 and reserve-7, accepted a run that had been taken over (reserve-5), and did nothing for an `append` token.
  Testing the key with an append was rejected on paper: it binds an unused key, so a later `sync --marker` of the same run would be refused.
