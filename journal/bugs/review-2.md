# review-2: no SIGHUP ended `cat --position-file` while a pipe blocked it

- **Found by:** a model that read the code. The fix of tools-7 had introduced it.
- **How it showed:** With a consumer that did not read, `cat` outlasted any number of SIGHUPs. A second SIGTERM ends it.
- **Cause:** The handler stayed installed, and the cleanup waits for the current write.
- **Fix:** The handler is removed 2 s after the first SIGHUP. The delay covers a closed terminal, which can send two. After a single signal, `cat` still waits until the consumer reads or closes the pipe.
- **Test:** `TestReaders/repeated_SIGHUP` in test/cli.
- **Cost:** Such a later SIGHUP can leave a partial blob, as a second SIGTERM can.
- **Failed attempts:** Rejected on paper: abandoning the write at the first signal tears a blob for a consumer that is only slow.
