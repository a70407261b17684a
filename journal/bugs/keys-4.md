# keys-4: an outdated checkpoint failed a resumed upload

- **Found by:** a model acting as a tester, as a lead from reading the code. It was reproduced against mock servers only.
- **Cause:** A head answers `not_found` if it has no such blob, as after a restore of the cluster from an older copy. `isBlobReadable` expected `unwritten`, and returned the error. Every later attempt with that checkpoint failed the same way.
- **Fix:** The upload sends that blob again.
- **Test:** `TestResumedUploadSendsABlobThatTheClusterLacks`.
- **Cost:** None.
