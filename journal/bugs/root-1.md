# root-1: `sync --watch --marker` keeps waiting if its directory is replaced by a link (open)

- **Found by:** a model acting as a tester of the fix of [link-4](link-4.md).
- **How it showed:** `sync` logged one error, and still waited after 120 s. It stored nothing wrong.
- **Cause:** `checkResolvedRoot` runs only once the marker has settled, and the search for the marker does not follow a link at the root.
- **Fix:** None was tried. The gate could call that check.
- **Test:** `root_replaced_by_link_waits_forever.py` in test/knownbugs, expected to fail.
