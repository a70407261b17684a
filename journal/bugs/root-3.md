# root-3: a link that appears during an outage makes `sync` reserve its name for another run (open)

- **Found by:** a model acting as a tester of the fix of [link-4](link-4.md).
- **How it showed:** `sync` exited with 2 and named no file, but its repeat with the run's new path exited with 5.
- **Cause:** `checkResolvedRoot` precedes requests that can wait for the servers. `reserveName` then reads the marker's time through the new link.
- **Fix:** None was tried. `reserveMarkerTime` could require the marker's fingerprint from the survey.
- **Test:** `root_link_during_outage_reserves_other_run.py` in test/knownbugs, expected to fail.
