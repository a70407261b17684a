# upload-11: overlapping `cat --position-file` runs repeated blobs

- **Found by:** a model that read the code.
- **How it showed:** A second run was accepted while the first used the same position file.
- **Cause:** Nothing locked that file.
- **Fix:** A run locks `PATH.lock`, and a second one exits with 11.
- **Test:** `TestReaders/position_is_locked` in test/cli.
- **Cost:** The empty lock file stays. A filesystem without locks excludes nobody.
- **Failed attempts:** None.
