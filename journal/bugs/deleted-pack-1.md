# deleted-pack-1: a deleted pack was not restored after its disk recovered

- **Found by:** seed 9280011038 of `TestSeeds` at commit ce54bec6, as the only failure of 16,000.
- **How it showed:** A server reported 16,384 missing bytes but no missing range, until the end of the run. Its peers had the data.
- **Cause:** A pack was deleted, and its disk failed later. Every range of a failed disk counts as damaged without a mark. The restore found no file and marked the index as lost, but could write no copy.
  When the disk recovered, the range was no longer damaged, so nothing restored it until a read or the scrubber met it.
- **Fix:** A restore that finds no pack marks its damage too. The two other callers of `MarkIndexLost` already did.
- **Test:** `TestPackThatARestoreFindsDeletedOnAFailedDiskStaysDamaged`.
