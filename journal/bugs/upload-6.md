# upload-6: overlapping `sync` commands merged their runs

- **Found by:** a model acting as a tester.
- **How it showed:** One run finished during the last pass of another with the same `NAME` and marker, and both exited with 0.
- **Cause:** The stored marker was examined only before that pass.
- **Fix:** Partial. It is examined afterwards too, and the slower command exits with 5.
- **Test:** `TestSync/other_run_during_the_last_pass` in test/cli.
- **Cost:** One lookup per marker.
- **Failed attempts:** None.
- **Remainder:** The name still holds the files of both, and a repeat of the slower command finds nothing to add. A reservation would have to tell another run from the same one with a rewritten marker; none was built.
