# instrument-3: `get NAME link/../FILE` wrote to another directory

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** With `--overwrite` it destroyed an unrelated file and exited with 0.
- **Cause:** `filepath.Dir` and `Join` removed `link/..` lexically.
- **Fix:** `splitPath` does not clean. Targets, position files and the state directory use it.
- **Test:** `TestLocalFiles/parent_of_a_link`.
- **Cost:** None.
- **Failed attempts:** None.
