# A rebuild of the catalog exhausted a server's memory

- **Found by:** a model acting as a tester saw 87 MiB with 2,000 segments and 226 MiB with 20,000. A model acting as a developer then ran it under a limit.
- **How it showed:** With 30,000 segments and no catalog, a server with 256 MiB was killed. Its Go heap had 18 MB.
- **Cause:** With cgo, Pebble takes its memtables of 8 MiB from `malloc`. After the first `free`, glibc raises its threshold for `mmap`, and keeps such blocks
  in the arena of each thread. Six arenas held 130 MB. Frequent syncs of the catalog show it most, but ordinary loads had 35 to 66 MB there.
- **Fix:** The threshold is fixed at 1 MiB, so a freed memtable returns to the kernel. The same rebuild then peaked at 113 MiB of anonymous memory.
- **Test:** `TestFreedMemtablesStayWithNoThread`: at most 11 MiB with the fix, and 80 to 112 MiB without.
- **Cost:** Each new memtable faults its pages in. It was not timed.
