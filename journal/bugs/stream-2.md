# stream-2: `sync --marker` never finished once its directory's link was retargeted

- **Found by:** a model acting as a tester. No release had it.
- **How it showed:** The instrument wrote its marker, and pointed the link `current` to the next run. `sync --watch` named the other files, and then waited for ever.
- **Cause:** `checkUnchanged` resolved the link again, which only `compare` needs. `sync` resolves it once, so its retries could not succeed.
- **Fix:** Only `compare` has that check. `sync` finishes the directory that it resolved at its start.
- **Test:** `TestSync/retargeted_link` in test/cli. It fails without the fix, and checks that `compare` still fails. The tester's script passed.
- **Cost:** None.
- **Failed attempts:** None.
