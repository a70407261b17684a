# unpack-2: repair keeps fetching a declared loss that stays in a pack (open)

- **Found by:** a model that reviewed the change of `TestPackIsCompletedFromSegmentsThatLackOneBatch` for [unpack-1](unpack-1.md). With its original damage, that test fails in seeds 4 and 7.
- **How it shows:** One server has a pack, and the others have segments. The damaged block has only one batch, so the pack stays. After the declaration, `repaired_bytes` keeps rising by
  160 KiB at doubling intervals, which are limited to an hour. Every intact blob is readable, and the server counts as complete.
- **Earlier releases:** 2f5e6884 does the same in seed 8. The test passed there because it watched for only 5 s.
- **Cause:** Not diagnosed. The intervals are those of a failed salvage attempt.
- **Test:** `TestRepairEndsBesideAPackThatKeepsItsDeclaredLoss` with `-open-bugs`. `TestBlobBeforeALostOneIsReadableAfterDamageToTheirBlock` keeps the original test's other assertions.
