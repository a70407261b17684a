# salvage-6: `verify` did not repair damaged substitutes

- **Found by:** a model acting as a tester.
- **How it showed:** A pack lost a run and its end everywhere, which was declared and waived. Its substitutes were damaged on one server at a time, with `verify` after each. After a rebuild of all catalogs, an intact blob read `unwritten`.
- **Cause:** Substitutes are invalid blocks, so their damage changed nothing that starts a salvage. Only the daily one wrote them again. A server whose catalog lacked some rows never restored a substitute header.
- **Fix:** `verify` writes the damaged substitutes of each pack with a declared loss. A server that lacks rows copies a peer's substitute header, and never copies a substitute over a valid block.
- **Test:** `TestVerificationRepairsSubstitutes` in test/rules.
- **Cost:** `verify` reads the summary of such a pack once more.
- **Failed attempts:** None.
