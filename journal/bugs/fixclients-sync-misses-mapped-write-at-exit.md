# `sync` exited with 0 after a write through a mapping on tmpfs (also found-13)

- **Found by:** a model acting as a tester.
- **How it showed:** A stored file was modified through a mapping while another was uploaded, and the pass succeeded. `sync --runs` called such a run `equal` later too.
- **Cause:** The last check of a pass, and the record of a stored run, covered only versions, which such a write does not change.
- **Fix:** Both also cover the content where the filesystem hides those writes.
- **Test:** `TestSyncSeesMappedWriteAfterLastUpload`, `TestSyncRuns/mapped_write`.
- **Cost:** On tmpfs and overlayfs each such check reads the run, and a run recorded by an earlier release is compared once.
