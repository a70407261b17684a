# upload-7: on overlayfs, a writer of the lower file is missed

- **Found by:** a model acting as a tester.
- **How it showed:** `put` and `compare` as root exited with 0 while the lower file was open for writing.
- **Cause:** A lease on the overlay's inode does not count the writers of the lower inode.
- **Fix:** A file on overlayfs counts as open, unless `--assume-closed` is given.
- **Test:** `TestFileWithWriterInLowerLayerCountsAsOpen` in internal/ops/transfer. The tester's script exits with 0.
- **Cost:** In a container, a file outside the volumes needs the flag, and `get` into an empty one needs `--overwrite`.
- **Failed attempts:** A lease on the layer's own file, and a scan of the descriptors in /proc, were rejected on paper: a container sees neither its layers nor the host's processes.
