# A spool on a full disk failed at every start

- **Found by:** a model acting as a tester, in 3 of 3 runs with 10 restarts each.
- **How it showed:** After an outage had filled the disk, each run with a producer exited with 13 and acknowledged nothing.
- **Cause:** The first new frame's `ENOSPC` canceled the sends of the backlog.
- **Fix:** The write [waits and is repeated](../spool-damage.md#a-full-disk) while parts get receipts.
- **Test:** `TestFullDiskDrainsWhileFramesArrive`.
- **Cost:** During an outage, `no space` comes after the client's timeout instead of at once.
