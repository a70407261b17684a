# K5: `compare` exited with 0 although `get` returned a short version

- **Found by:** a model, in a review of the dependencies.
- **How it showed:** Without `--marker`, `sync` named a file whose writer had closed it for 30 s. The full bytes were only under `PATH.sha256-DIGITS`.
- **Cause:** `compare` accepted derived names.
- **Fix:** It fails with `written` unless `--accept-derived-names` is given. Without a marker nothing can show that a closed, unchanged file will be written again, so `sync` still names the first settled version.
- **Test:** `TestSync/changed_file`.
- **Cost:** A documented default changed.
- **Failed attempts:** None.
- **The default:** `sync` still named the fragment without being asked to. No detection is possible: until the writer returns, a paused run and a finished one give the same result for every system call. So `sync` now exits with 2 unless it has `--marker` or `--assume-complete`. A dry run stores nothing, and needs neither. `TestCompleteness/sync_needs_an_option` has a mutant.
