# K6: `put`, `sync` and `compare` missed another account's idle writer

- **Found by:** an earlier round, which documented it as a limit.
- **How it showed:** As an unprivileged account, `put` stored the first half of a file that root still had open, and exited with 0.
- **Cause:** Linux grants the lease that detects writers only to the owner or with `CAP_LEASE`, and it says nothing about other hosts. The commands then took 2 s without a change for a closed file. Nothing else shows a writer that opened the file earlier: /proc hides other accounts' descriptors, and inotify has no history.
- **Fix:** Every file whose writers may be hidden counts as open, for `append` and `write` too. That includes overlayfs with a process that cannot be inspected, because the lease misses a mapping there, macOS, a Windows share, and a failed probe on Windows. `--assume-closed` restores the earlier rule.
- **Test:** `TestSources/hidden_writers` in test/cli. For overlayfs see [upload-7](upload-7.md); a script with another account's mapping exits with 0. NFS, macOS and Windows were not tested. `TestResumption/unreadable_subdirectory` now gives its files to the account that runs the command, and the test on ramfs, which grants no lease here, assumes a closed file.
- **Cost:** On macOS, on NFS, FUSE, overlayfs and other filesystems without a usable lease, and for other accounts' files, every upload needs the flag or `CHAINSTORE_ASSUME_CLOSED=true`. An upgraded `sync` service on NFS reports each file as waiting until it gets it.
- **Failed attempts:** None.
