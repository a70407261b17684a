# instrument-18: `get -r` wrote through a link inside the target

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** One file got the bytes of two objects.
- **Cause:** `os.Root` follows links that stay inside the root, and only the last segment was checked.
- **Fix:** Each directory above a target must be a real directory.
- **Test:** `TestLocalFiles/link_inside_the_target`.
- **Cost:** A target tree with links to its own directories is refused.
- **Failed attempts:** None.
