# root-3: a link that appears during an outage makes `sync` reserve its name for another run

- **Found by:** a model acting as a tester of the fix of [link-4](link-4.md).
- **How it showed:** `sync` exited with 2 and named no file, but its repeat with the run's new path exited with 5.
- **Cause:** `checkResolvedRoot` precedes requests that can wait for the servers. `reserveName` then reads the marker's time through the new link.
- **Fix:** A tree keeps its root open, so no read goes through the new link. [The list](../run-identity.md) is complete before the first request that claims the name.
- **Test:** `TestReplacedRoot/other_run_after_the_marker` in test/cli. It fails on the earlier code.
