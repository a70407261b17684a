# root-1: `sync --watch --marker` keeps waiting if its directory is replaced by a link

- **Found by:** a model acting as a tester of the fix of [link-4](link-4.md).
- **How it showed:** `sync` logged one error, and still waited after 120 s. It stored nothing wrong.
- **Cause:** `checkResolvedRoot` runs only once the marker has settled, and the search for the marker does not follow a link at the root.
- **Fix:** A tree keeps its root open, so `sync` finds the marker in the moved directory, and finishes. If the path leads to another directory, it exits with 2.
- **Test:** `TestReplacedRoot/link_to_the_moved_run` in test/cli. It fails on the earlier code.
