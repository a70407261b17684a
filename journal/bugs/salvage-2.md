# salvage-2: after a waiver, the keys of readable blobs accepted other bytes

- **Found by:** a model acting as a tester.
- **How it showed:** A run's index was lost in every copy of a pack, and `verify` named only its first blob. After `--waive-proof`, the keys of its other blobs got second receipts.
- **Cause:** A lookup of a key or request ID skipped a waived run, although the catalog's row showed that the run had it.
- **Fix:** The lookup fails with `data_lost`, unless another record has the key or request ID.
- **Test:** `TestWaiverKeepsTheKeysOfALostRunBound` in test/rules.
- **Cost:** The first receipts are lost with the index, so these keys get `data_lost` for equal bytes too, also if their blob is lost. So does the retry of a pinned append.
- **Failed attempts:** None.
