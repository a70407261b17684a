# link-4: `sync --marker` finished another tree after a parent directory became a link

- **Found by:** a model acting as a tester, as a lead. The fixer, also a model, reproduced it. The fix of [stream-2](stream-2.md) caused it. No release had it.
- **How it showed:** While `sync --watch` waited for the marker, a parent of `DIRECTORY` was replaced by a link. It stored the other tree's files and marker, and exited with 0.
- **Cause:** Only `compare` still resolved a path again, and the kernel follows a new link within the resolved root.
- **Fix:** Before a pass names a file, the resolved root must still resolve to itself, or `sync` exits with 2. A link that appears later changes the fingerprints.
- **Test:** `TestSync/parent_replaced_by_a_link` in test/cli. It fails without the fix. With real processes, `sync` exited with 2 and named nothing. The script of stream-2 still passed.
- **Cost:** If a run is moved and a link is left in its place, `sync` must be started again.
- **Not covered:** `sync` without `--marker` never had this check. A real directory that replaces the root counts as a reused directory, to which only the reservation applies.
- **Failed attempts:** None.
