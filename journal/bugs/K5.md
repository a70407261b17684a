# K5: `compare` exited with 0 although `get` returned a short version

- **Found by:** a model, in a review of the dependencies.
- **How it showed:** Without `--marker`, `sync` named a file whose writer had closed it for 30 s. The full bytes were only under `PATH.sha256-DIGITS`.
- **Cause:** `compare` accepted derived names.
- **Fix:** It fails with `written` unless `--accept-derived-names` is given. Without a marker nothing can show that a closed, unchanged file will be written again, so `sync` still names the first settled version.
- **Test:** `TestSync/changed_file`.
- **Cost:** A documented default changed.
- **Failed attempts:** None.
- **Remainder:** `instrument_closed_fragment_gets_name.py`. No fix is possible: until the writer returns, a paused run and a finished one give the same result for every system call, `sync` must name the finished one after `--settle`, and a name is permanent.
