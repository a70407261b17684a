# A reader that accepts a loss returned the runs of a spool out of order

- **Found by:** a model acting as a tester of the fixes to streams.
- **How it showed:** Three runs of one spool each lacked a part, the third its first. `cat --allow-incomplete` returned the third run before the end of the second, and exited with 0. No release had this bug.
- **Cause:** Only part 1 names the predecessor, so the third run waited for nobody. The scans for the second run's gap began only after those for the first.
- **Fix:** A writer without part 1 [waits for the proofs of earlier gaps](../skipping-lost-frames.md#a-writer-whose-first-part-is-lost), and the gaps of held writers are proven in the same scans.
- **Test:** `TestRunsOfASpoolReturnEveryIntactFrameInOrder`, `TestOrphanPassesNoGapOfAnotherWriter`.
- **Cost:** Up to four more scans for each such writer.
