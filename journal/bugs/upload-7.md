# upload-7: on overlayfs, a writer of the lower file is missed

- **Found by:** a model acting as a tester.
- **How it showed:** `put` and `compare` as root exited with 0 while the lower file was open for writing.
- **Cause:** A lease on the overlay's inode does not count the writers of the lower inode.
- **Fix:** None. Treating all writers on overlayfs as hidden would make every container need `--assume-closed`.
- **Test:** `upload_overlay_misses_writer_of_lower_file` in test/knownbugs.
- **Cost:** None.
- **Failed attempts:** None.
