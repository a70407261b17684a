# object-3: the README's `dev --secure` failed after its `dev`

- **Found by:** a model acting as a tester.
- **How it showed:** The command exited with 1, and asked for another `--dir`.
- **Cause:** Both commands used the default directory, and a cluster cannot become secure later.
- **Fix:** The README names another directory.
- **Test:** None; the new command was run once, without a script.
- **Cost:** None.
- **Failed attempts:** None.
