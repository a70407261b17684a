# storage-12: without a working archive disk, repair filled the log disk

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** The log disk became 97% full, and the server never passed probation. With its catalog, it instead fetched 2.7 GB in 25 s and stored nothing.
- **Cause:** A pack that no disk could take was copied as batches, without a limit. A pack on a missing disk was fetched before a disk was chosen for it.
- **Fix:** The planner postpones an archived range for which no archive disk has space, unless all that is missing fits in half of the free log space.
  It also postpones a pack that can be neither repaired in place nor replaced. The log and `status` say that repair waits for an archive disk.
- **Tests:** `TestServerWithoutAWorkingArchiveDiskFetchesNoPackUnlessAllFit`, `TestStalledRepairNamesTheMissingArchiveDisk`.
- **Cost:** A server with full archive disks stays incomplete if what it lacks needs over half of its free log space.
- **Not covered:** Ranges that no peer has in a pack are still copied without that limit. The peers' log disks bound them.
- **Failed attempts:** None.
