# object-4: `sync` without `--marker` ignored a reservation

- **Found by:** a model acting as a tester.
- **How it showed:** It added another directory's files to a finished run, and exited with 0.
- **Cause:** Only `sync --marker` examined `NAME/.sync-marker`.
- **Fix:** Without a marker, `sync` reads that prefix at its start. It exits with 5 unless its directory has the reserved marker with a reserved or stored time, or is a copy of the finished run.
- **Test:** `TestSync/other_run_without_a_marker` in test/cli. It fails without the fix. The tester's script passed.
- **Cost:** That read needs every chain. With one of two chains down, 0 of 16 passes over one file succeeded, against 6 before. An `append` token skips the read.
- **Remainder:** An `append` token cannot read the prefix (`object_append_token_misses_reservation.py`). A reservation that is made after the start, or is declared lost, is not seen either.
- **Failed attempts:** Testing the key with an append was rejected on paper: it binds an unused key, so a later `sync --marker` of the same run would be refused. A lookup that binds nothing needs a new request.
