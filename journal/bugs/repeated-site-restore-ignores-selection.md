# A second restore of a site ignored `--generation`, and exited with 0

- **Found by:** a model, acting as a tester, by reading.
- **Cause:** A registry that holds a restored map made the command a finished repeat, whatever it selected.
- **Fix:** It is refused if that restore has another parent generation, or ends a chain at another epoch.
- **Test:** `TestRepeatedSiteRestoreSucceedsOnlyWithTheSameSelection`.
