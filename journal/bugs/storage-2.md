# storage-2: a hung log disk stopped repair and the server's return

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** After `fsfreeze` of one of two log disks, that disk became `failed`, but nothing was repaired, and appends had 2 copies.
- **Cause:** The hung write held its log's `writeLock`, which repair and the rebuild of the catalog need. Any other call could hold an extent's lock in the same way.
- **Fix:** Each call to an archive disk, or to one of several log disks, runs on its own task and uses its own buffer. That includes the catalog's insertions, syncs and reads.
  When the disk is declared hung, the callers get an error and release their locks. The disk starts no call until the abandoned ones have returned,
  so each is equivalent to a call that took effect and then failed. A read that lasts 10 s also counts as a hang.
- **Test:** `TestWritesAndRepairContinueBesideAHungLogDisk`.
- **Cost:** On those disks, a task switch for each call, and a copy of each write and uncached read. Not measured. A server's only log disk has neither.
- **Second fix:** A disk that started to hang while a catalog was being opened on it blocked the start, or that rebuild. The open is now such a call too
  (`TestStoreStartsIfADiskHangsWhileItsCatalogIsOpened`). It has no time limit, because a large catalog opens slowly: the monitor's own calls detect the hang.
- **Failed attempts:** A first draft was not finished in time. It left the catalog's reads attached, and they kept their turns in the queue.
