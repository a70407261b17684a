# patch-2: the end of a pack without a header was never repaired

- **Found by:** a model acting as a tester.
- **How it showed:** The first block was lost on every server, and the last one on one. That server never fetched it, and `verify` exited with 11.
- **Cause:** A lost header is derived from the end of the file, but repair needed the header before it looked at any other block.
- **Fix:** If the header cannot be derived, repair first fetches the invalid blocks at and after the file's end.
- **Test:** `TestEndOfAPackWithoutAHeaderIsRepaired`.
- **Cost:** Each attempt on such a pack reads its end, and asks the peers for 1 MiB beyond it. If the directory is lost everywhere too, the tester saw keyed retries of intact blobs stay `unavailable`; that was not examined.
- **Failed attempts:** None.
