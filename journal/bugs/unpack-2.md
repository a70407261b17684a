# unpack-2: repair kept fetching a declared loss that stays in a pack

- **Found by:** a model that reviewed the change of `TestPackIsCompletedFromSegmentsThatLackOneBatch` for [unpack-1](unpack-1.md). With its original damage, that test failed in seeds 4 and 7.
- **How it showed:** One server had a pack, and the others had segments. The damaged block had only one batch, so the pack stayed. After the declaration, `repaired_bytes` kept rising by
  160 KiB at doubling intervals, up to an hour. Every intact blob was readable, and the server counted as complete. 2f5e6884 does the same in seed 8.
- **Cause:** Salvage asked every peer that had the range for the pack's blocks. The refusal of a peer with segments counted as a failure, so the attempt was repeated.
- **Fix:** It does not ask a peer that has all its disks and lists no such pack.
- **Test:** `TestRepairEndsBesideAPackThatKeepsItsDeclaredLoss`.
- **Cost:** One request per peer and damaged pack in each attempt.
