# write-error-1: a false `data_lost` after a write error on every member

- **Found by:** a model acting as a tester.
- **How it showed:** The log disks of a chain hung under load, and then returned EIO. For about a second, reads of recently acknowledged blobs answered `data_lost`. After a remount every blob was intact.
- **Cause:** Once ext4 has failed to convert unwritten extents, it returns zeros without an error for synced bytes of that file. The search of all copies took them for proven damage.
  A disk fails only after three writes, and a server's last log disk never does. The same proof lets a seal omit a batch, and an operator declare a loss.
- **Fix:** No file search is a proof while the latest write to some disk has failed. That is checked before and after the reads. A test write every 2 s ends that state, and cannot succeed on an aborted journal.
  Distrusting the one file until a restart was rejected: it misses the other files of that filesystem, and keeps a seal provisional after a transient error.
- **Second fix:** A read between the kernel's failure and the return of the write still counted. A proof now waits up to 1 s for the writes that were in progress on its disks when its reads ended.
  A log's write and its sync are one such write, so a segment has no other unsynced bytes. Also, a write that began before a failure no longer ends that state by its success.
  A test write after each proof was rejected: a reader of a lost block, and each retry of its repair, would cost the live log two syncs.
- **Remainder:** The kernel may fail a background writeback of another file, which no write reports yet. That was not seen to falsify a segment. Only a simulated filesystem has tested the second fix.
- **Tests:** `TestDamageIsNotProvenOnADiskWhoseLatestWriteFailed`, and the two after it.
