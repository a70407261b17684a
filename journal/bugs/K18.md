# K18: a disk that another program keeps full ends epoch changes

- **Found by:** a review of the design, and listed as a limit.
- **How it showed:** In a test that takes all free space before each projection, the 18th could not be stored.
- **Cause:** Each projection deleted a whole reserve file of 1 MiB, and the other program took the rest of that space.
- **Partial fix:** A reserve is shortened by 4 KiB, and by twice as much after each further failure. It is recreated once the disk has space.
  The test stores 200 projections with an eighth of the default reserve. Without free inodes, each projection still takes a whole file.
- **What remains cannot be fixed:** A member must store each projection durably, and keeps the whole history. A disk that never gains space holds
  only a finite number. The server then stays out of its chain, which loses nothing.
- **Test:** `TestDiskThatAnotherProgramKeepsFullStoresManyProjections`. The script `storage_reserves_end_epoch_changes.py` shows what remains: with `--reserve 256KiB`, the 18th restart gets no epoch.
- **Cost:** None.
- **Failed attempts:** None.
