# tools-9: overlapping `get` commands exited with 5

- **Found by:** a model acting as a tester.
- **How it showed:** Two `get -r` of one tree both reported `written`, and every file was right.
- **Cause:** A download that found its target occupied at the end did not compare that file. The same held for an empty target that was filled meanwhile.
- **Fix:** It compares the file, and counts equal bytes as already there. It never replaces a file that has appeared, also with `--overwrite`.
- **Test:** `TestLocalFiles/target_appears` in test/cli.
- **Cost:** None.
- **Failed attempts:** None.
