# instrument-13: a killed `get -r` left second links for ever

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** The repeat exited with 0, and `.chainstore-*.partial` links remained.
- **Cause:** A kill between `link` and `unlink`. The repeat found the target equal and looked no further.
- **Fix:** It removes the partial name of an equal target if that is the same file. A partial file with a random name now has the same form, so `put -r` and `compare` refuse it.
- **Test:** `TestLocalFiles/partial_link`.
- **Cost:** One `lstat` for each skipped file.
- **Failed attempts:** None.
