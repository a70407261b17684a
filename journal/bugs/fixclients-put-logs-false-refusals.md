# Each `put` with a scoped token made a server log refusals

- **Found by:** a model acting as a tester of the name check.
- **How it showed:** 10 permitted commands logged 10 `permission_denied` records for `lab1`.
- **Cause:** The name check, and the search of `sync` for an enclosing run, asked for ancestors above the token's scope.
- **Fix:** Both skip the names that the claims of the token do not cover.
- **Test:** `TestNameCheckStaysInTheScope`.
- **Cost:** None.
