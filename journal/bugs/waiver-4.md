# waiver-4: `verify` does not repair an index in a block that is already lost

- **Found by:** a model acting as a tester.
- **How it showed:** A block was lost everywhere and waived, but an object in it stayed readable. Its index was then damaged on two servers, and `verify` did not copy it from the third.
  After that server was reinstalled, `get`, `verify` and `declare-lost range` exited with 11, although a leftover segment on every server had the object's batch.
- **Cause:** From the code and the logs, `noteInvalidBlocks` sets `hasNewDamage` only for new blocks, so `copyRunIndexes` does not run again. Lookups do not read the leftover segment,
  but it makes `isOnlyCopy` false, as in [salvage-1](salvage-1.md).
- **Fix:** Every `verify` and every salvage repairs each damaged pack of a declared range, including the indexes in its lost blocks. No recorded state decides whether that is needed.
- **Test:** `TestVerifyRepairsAnIndexInABlockThatIsLostEverywhere`.
- **Cost:** Each reads such a pack once more.
- **Failed attempts:** None.
