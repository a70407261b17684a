# tools-4: on tmpfs, `sync --watch` missed writes through a mapping

- **Found by:** a model acting as a tester.
- **How it showed:** The name held update 11 of 30, and no later version was stored.
- **Cause:** Such writes change no timestamp. The settle time, with and without a marker, and the index of stored versions trusted the timestamps.
- **Fix:** On tmpfs, ramfs, hugetlbfs and overlayfs the SHA-256 belongs to the version. It is taken when the settle time begins, and checked when it ends and, without a marker, during the upload. The index records it, and a second scan of `--watch` rereads stored files.
- **Test:** `TestLocalFiles/mapped_writes_settle` and `mapped_write_is_found` in test/cli.
- **Cost:** On those filesystems `sync` computes two more digests of each file, and the second scan reads for 2.5% of the time. Other filesystems pay one `statfs` per directory and scan, and with a marker one more listing.
- **Failed attempts:** None.
