# instrument-7: `sync --watch` followed a link to a directory

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** It stored a file from outside of DIRECTORY.
- **Cause:** Paths were resolved again in full, and only their last segment did not follow links.
- **Fix:** A `Tree` opens each segment relative to its parent's descriptor, following no link. All of `put -r`, `sync` and `compare` use it.
- **Test:** `TestLocalFiles/directory_becomes_link`.
- **Cost:** One `openat` for each directory above a file that is opened.
- **Failed attempts:** None.
