# upload-2: `sync` added a second run with the same paths to a finished one

- **Found by:** a model acting as a tester.
- **How it showed:** Every file was stored as `PATH.sha256-DIGITS` before `sync` failed.
- **Cause:** If the marker had another modification time, `sync` required only that each path was stored.
- **Fix:** It also compares their bytes, before it binds any name.
- **Test:** `TestSync/other_run_with_equal_paths` in test/cli.
- **Cost:** A finished run whose marker has a new time is read once more, one file at a time.
- **Failed attempts:** None.
