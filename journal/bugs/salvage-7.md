# salvage-7: `replace --with` ignored a second spare

- **Found by:** a model acting as a tester.
- **How it showed:** A replacement died before it was complete. `replace SERVER --with OTHER` then exited with 0 and changed nothing.
- **Cause:** The command treated any call for a server with a replacement as a repetition, whatever its `--with`.
- **Fix:** It refuses a spare that is not in the chain already, and names the command that replaces the first spare. The map does not record which server replaces which, so it cannot choose that one itself.
- **Test:** `TestReplaceDoesNotIgnoreASecondSpare` in internal/ops/admin. It fails without the refusal.
- **Cost:** The command also fails if an automatic replacement has chosen another spare first.
- **Failed attempts:** None.
