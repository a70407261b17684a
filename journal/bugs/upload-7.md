# upload-7: on overlayfs, a writer of the lower file is missed (narrowed)

- **Found by:** a model acting as a tester.
- **How it showed:** `put` and `compare` as root exited with 0 while the lower file was open for writing.
- **Cause:** A lease on the overlay's inode does not count the writers of the lower inode.
- **Fix:** A file on overlayfs counts as open, unless `--assume-closed` is given. The root mount is exempt if every process of the PID namespace can be inspected.
- **Test:** `TestFileWithWriterInLowerLayerCountsAsOpen` in internal/ops/transfer. The tester's script exits with 0. `TestFileOnRootOverlayIsClosedIfEveryProcessIsVisible` fails without the exemption, and also without its condition.
- **Cost:** Such a file needs the flag, and `get` into an empty one needs `--overwrite`.
- **Limit:** A process of the host that writes into a container's own layers is missed. docs/storing-data.md states that.
- **Failed attempts:** Refusing the root mount too closed the bug, but then the README's `put` example and the CLI's tests failed on overlayfs, as every upload from a container's own files would. That was judged worse than the remainder, and undone (`TestFileOnRootOverlayIsClosedIfEveryProcessIsVisible`). A lease on the layer's own file, and a scan of the descriptors in /proc, were rejected on paper: a container sees neither its layers nor the host's processes.
- **Second attempt, on Linux 7.3:** A process kept a file of a lower layer open for writing. A lease on that file gave `EAGAIN`, and `execve` gave `ETXTBSY`. Through the overlay the lease was granted, and `execve` passed that check.
  A mapping refers to the lower file, but its link in `/proc/self/map_files` led to the overlay again, with the same result. So no probe that we know reaches the lower inode, and the kernel calls a write to a mounted layer undefined. `plain_use_succeeds_falsely.py container` shows the remainder.
