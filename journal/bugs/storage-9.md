# storage-9: a running server took another disk at a disk's path for that disk

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** After a second disk was mounted at the first one's path, the server overwrote its identity, and then refused to start with two disks of one ID.
- **Cause:** `checkMounted` only looked for a file called `identity`.
- **Fix:** It reads the identity and compares the disk, server and cluster IDs. It now also guards each listing that proves absence, each new segment in a remembered directory, the deletion and creation of catalogs, and the return of a failed disk. Pebble may not create an empty database when an open catalog is opened again.
- **Test:** `TestOtherDiskAtThePathOfARunningOneIsFailedAndNotModified`.
- **Cost:** One read of a small, cached file for each inspection of a disk, each new segment and each listing. If both identity files are damaged while the server runs, the disk proves no absence.
- **Failed attempts:** None.
