# K6: `put`, `sync` and `compare` missed another account's idle writer

- **Found by:** an earlier round, which documented it as a limit.
- **How it showed:** As an unprivileged account, `put` stored the first half of a file that root still had open, and exited with 0.
- **Cause:** Linux grants the lease that detects writers only to the owner or with `CAP_LEASE`, and it says nothing about other hosts. The commands then took 2 s without a change for a closed file. Nothing else shows a writer that opened the file earlier: /proc hides other accounts' descriptors, and inotify has no history.
- **Fix:** On Linux such a file now counts as open, for `append` and `write` too. `--assume-closed` restores the earlier rule. Unchanged: macOS, which has no probe, so that the rule would refuse every file; a mapping on overlayfs; a Windows share; and a stdin that is itself open for writing.
- **Test:** `TestSources/hidden_writers` in test/cli. NFS was not tested. `TestResumption/unreadable_subdirectory` now gives its files to the account that runs the command, and the test on ramfs, which grants no lease here, assumes a closed file.
- **Cost:** On NFS, FUSE and other filesystems without a usable lease, and for other accounts' files, every upload needs the flag or `CHAINSTORE_ASSUME_CLOSED=true`. An upgraded `sync` service on NFS reports each file as waiting until it gets it.
- **Failed attempts:** None.
- **Remainder:** `instrument_overlayfs_mapping_of_other_user.py` shows the case of overlayfs. That of macOS has no script.
