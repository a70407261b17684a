# partial-1: a new server without archive disks did not complete its repair from a waived pack

- **Found by:** a model acting as a tester.
- **How it showed:** A run's index was lost in every copy of a pack, and waived. A server was then reinstalled without archive disks, and was still `repairing` after 60 s. With an archive disk it was healthy within seconds.
- **Cause:** That server copied batches instead of the pack's file, and no peer can reproduce a batch without its index. The intact blocks of that batch exist only in the file, so `repairing` was true.
- **Fix:** A pack that overlaps a declared loss is copied as a file onto a log disk, if the server has nothing of its range and it takes at most half of the free space.
- **Test:** `TestR14ServerWithoutArchiveDisksCopiesAPackWithALostIndex`.
- **Failed attempt:** Taking the file only during salvage. By then the server has the other batches in segments, and refuses a pack with an invalid block.
- **Remaining:** A server that already has segments of the range is [partial-3](partial-3.md).
