# takeover-1: a takeover misses files that the first run stored from another path

- **Found by:** a model acting as a tester.
- **How it showed:** A `sync --marker` was interrupted before it named a file. Its directory was moved and got a report, and the resumed command was interrupted once only that report had a name. The next run at the old path exited with 0, and its `NAME` also held the report.
- **Cause:** `checkEarlierAttempts` knows only the paths in this directory's state file. The moved run's attempt has the same marker time, so `appendAttempt` accepts it as one of this directory's.
- **Fix:** There is no takeover. The report is in a stored [list](../run-identity.md) before it gets its name, and the next run lacks it.
- **Test:** `TestRunIdentity/moved_run_keeps_its_name` in test/cli. It fails on the earlier code.
- **Failed attempts:** A prototype saved each nonce in a second state file, and refused an attempt with another marker time and an unknown nonce. The script passed with it, as did the reservation subtests of `TestSync` that were run.
  It was not merged, because it adds a state format, and there was no time to test that before the release. By its design, it also repeats an append per saved nonce for each earlier attempt,
  and refuses a single run whose marker is rewritten after attempts from two paths or state directories.
