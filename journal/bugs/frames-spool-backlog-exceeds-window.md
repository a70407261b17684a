# A spool's backlog took memory without limit

- **Found by:** a model acting as a tester, in 2 of 2 runs.
- **How it showed:** 700,000 small parts took 400 MB with a window of 16 MiB, and more after a restart.
- **Cause:** The ledger had an entry for every spooled part.
- **Fix:** A cursor reads the parts from the segments as the window frees.
- **Test:** `TestBacklogOfASpoolStaysWithinTheWindow`.
- **Cost:** One more read for each part. One task reads the payloads, instead of each sender.
