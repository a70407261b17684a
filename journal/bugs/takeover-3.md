# takeover-3: a takeover did not compare a stored file whose path was excluded or a directory

- **Found by:** a model acting as a tester.
- **How it showed:** A run named `run.log` and ended without its marker. The next run in that directory, with `--exclude '*.log'` or a directory `run.log`, exited with 0 over the files of both.
- **Cause:** `checkEarlierAttempts` left every existing path to a walk, which yields only selected files.
- **Fix:** A directory counts as a missing file. An excluded file is compared if an earlier attempt has stored it.
- **Test:** `TestSync/takeover_checks_omitted_paths` in test/cli. It fails without the fix. The tester's script passed in both variants.
- **Cost:** After a rewritten marker, a stored file that is now excluded must be readable and unchanged.
- **Failed attempts:** Comparing every recorded path passed the test, but would open excluded files that were never stored, so an unreadable one would block the run.
