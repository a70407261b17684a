# reserve-5: a run that is taken over during its uploads still names its files

- **Found by:** a model acting as a tester.
- **How it showed:** A `sync --marker` was killed before it named a file, and resumed from a moved directory. Meanwhile the next run at the old path took over the same `NAME`, and exited with 0. The first then named its file, and exited with 5, reporting the mixture.
- **Cause:** A pass checks the reservation once, before its uploads. Resumed without `--marker`, the first run checks nothing, which is object-4.
- **Fix:** There is no takeover. [The list of a run](../run-identity.md) is write-once, so a check before the uploads stays true.
- **Test:** `TestRunIdentity/other_run_during_the_last_pass` in test/cli. It fails on the earlier code.
- **Failed attempts:** None was implemented. A check before each name would only narrow the race, and append two blobs per file.
