# instrument-19: `compare` missed a mapped write on tmpfs

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** It exited with 0 although the file differed from the object.
- **Cause:** Such a write changes no timestamp, and the final pass trusted those.
- **Fix:** On tmpfs, ramfs, hugetlbfs and overlayfs, `compare` and `sync --marker` hash each file before they read it and again in the final pass. [tools-4](tools-4.md) covers `sync --watch`.
- **Test:** `TestLocalFiles/mapped_during_compare`.
- **Cost:** Two more hashes of each file on those filesystems.
- **Failed attempts:** None.
