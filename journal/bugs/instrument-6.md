# instrument-6: `sync` named a file just after its writer had closed it

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** With `--settle 10s` the name got a half-written version less than 1 s after the close.
- **Cause:** The settle time counted from the last change, and writers were first probed when it had run out.
- **Fix:** It counts from the first probe that finds no writer. A settling file of any size is probed every second, up to 1,000 files a second, and the marker's gate surveys meanwhile too. `sync` no longer waits for a writer to close a due file.
- **Test:** `TestLocalFiles/settle_follows_a_close`.
- **Cost:** A start, or a single pass with new files, waits the whole settle time, and holds the pending paths in memory meanwhile. A watched file is stored up to 1 s later. A writer that opens and closes a file between two probes without changing it is not seen.
- **Failed attempts:** None.
