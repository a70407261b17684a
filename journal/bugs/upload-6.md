# upload-6: overlapping `sync` commands merged their runs

- **Found by:** a model acting as a tester.
- **How it showed:** One run finished during the last pass of another with the same `NAME` and marker, and both exited with 0.
- **Cause:** The stored marker was examined only before that pass.
- **Fix:** [The list of a run](../run-identity.md) has the digest of every file, and is stored before the first name.
- **Test:** `TestRunIdentity/other_runs_are_refused` in test/cli. It fails on the earlier code.
- **Failed attempts:** Binding the marker's modification time with an idempotency key still merged runs whose markers had equal paths, bytes and times, and caused reserve-5, takeover-1 and link-2.
