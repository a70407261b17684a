# A disk that returned with older files counted as complete

- **Found by:** a tester (a model), on real processes. It is the remainder of restore-1.
- **How it showed:** The only log disk of two running servers disappeared, and returned as an older snapshot. `status` was healthy, `declare-lost server` accepted the third server, and ten blobs read `data lost`.
- **Cause:** The last log disk never fails, so nothing closed its files. The server kept writing and reading the open segment through descriptors of the vanished directory, and the file check skips open segments.
  The same held for its mark file and its catalog. An exchange between two inspections, which are up to 5 s apart, was not noticed on any disk.
- **Fix:** Each unmount closes the disk's segments and mark files, fails its catalog, and makes every extent without a stamp need a scan. The reread waits for the last writes, and drops the cached descriptors.
  An inspection also tries to lock the directory. That succeeds only for another one, which is then treated as a return, and is locked from then on.
  A stamp is recorded only after an inspection, since it could otherwise be that of the older file.
- **Test:** `TestR14DiskThatReturnsWithOlderFilesIsRepairedBeforeItIsComplete`, with one and two log disks, with and without a visible absence.
- **Cost:** One `flock` per inspection, and an inspection per closed file. A server whose only log disk is unmounted now stops acknowledging at once, not at the end of its segment, and rebuilds its catalog.
- **What remains:** An exchange is noticed at the next inspection, within 5 s. Files that are overwritten in place under a running server are found by the scrubber, `verify` or a restart.
- **Wrong guess:** The tester's run with two log disks passed, but the test fails there without the fix.
