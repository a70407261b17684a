# core-4: a server built a catalog in the mount point of its only log disk

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** After an unmount, `catalog-*` appeared on the filesystem below.
- **Cause:** A new catalog was created without checking the disk, and the only log disk is never failed.
- **Fix:** `Manager.create` checks the identity of the selected disk first.
- **Test:** `TestNoCatalogIsCreatedInABareMountPoint`.
- **Cost:** None.
- **Failed attempts:** None.
