# `sync` of 600,000 files exceeded a memory limit of 128 MiB (growth-5)

- **Found by:** a model acting as a tester.
- **How it showed:** The kernel killed `sync --marker` before it stored any name.
- **Cause:** The sorted list took about 150 bytes for each file, each of several sets of versions 30, and a settling file about 250.
- **Fix:** Beyond one file for each 4 KiB of the cgroup's limit, the list and the sets are in temporary files, and no more files than that settle at once. Without a limit nothing is spilled, so such a host needs no `$TMPDIR`.
- **Rejected:** A denser encoding in memory, which only moves the limit. A walk in sorted order, which holds a whole directory.
- **Test:** `TestFileListKeepsOnlyItsLimitInMemory`, `TestFailedTemporaryFileGivesNoShorterList`, `TestRunBeyondTheMemoryLimitIsStoredWhole`. The command's tests of `sync` also passed once with a limit of 4 files.
  The tester's script exits with 0, also with `--assume-complete`. Each took about 3 minutes with its setup, on 3 shared cores that also ran the cluster.
- **Cost:** Two system calls for each use of a spilled set. Each further group of that many files waits its own settle time. A watching `sync` sees no further file while that many stay open or fail.
- **What still grows:** The files that fail or are stored last, the directories, and on tmpfs the digests of `compare`.
