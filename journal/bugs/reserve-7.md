# reserve-7: a stored file named `.sync-marker` stopped `sync` without `--marker`

- **Found by:** a model acting as a tester. No release had it.
- **How it showed:** The first pass stored the file. Every later start with a token that can read exited with 2.
- **Cause:** The attempted fix of object-4 read `NAME/.sync-marker` as a prefix, which is invalid for an object's name.
- **Fix:** That read is removed.
- **Test:** `TestSync/file_named_like_a_reservation` in test/cli. It fails without the fix. The tester's script passed.
- **Cost:** object-4 is open for every token.
- **Failed attempts:** None.
