# instrument-10: a suspended `put -r` blocked an instrument's `open()`

- **Found by:** a model acting as a tester.
- **How it showed:** In a few percent of the stops the process held a read lease, and an open for writing waited until it was continued.
- **Cause:** A thread takes a stop on its return from `F_SETLEASE`, before it releases the lease.
- **Fix:** Partial: the lease's signal is now SIGCONT, so the writer's open continues the process. In 343 stops, the last five opens that met a lease took at most 10 ms, and none blocked. A non-blocking open still fails while the lease exists, and SIGCONT does not thaw a cgroup. No system call takes and releases a lease at once.
- **Test:** `TestWriterContinuesTheHolderOfALease` in internal/ops/transfer. `instrument_stopped_put_blocks_writer.py` now shows the non-blocking open.
- **Cost:** A suspended command can resume in the background.
- **Failed attempts:** A scan of /proc missed a writer whose descriptor was in a Unix socket's queue, which the lease found. It also misses other accounts and containers, and so would store incomplete files. `execve` as a probe failed with `EACCES` instead of `ETXTBSY` for a data file.
- **Why no fix is left:** Only a lease, `execve` and a few privileged calls read the kernel's count of a file's writers, and each of them excludes writers for a moment: the others fail even a blocking open with `ETXTBSY`.
  A lease that fails either way, as beside one that is being broken, gives `EAGAIN` with and without a writer. A helper process would escape a SIGSTOP, but neither the microseconds nor a frozen cgroup. Without the probe, `put` would name incomplete files, which is worse.
