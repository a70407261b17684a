# One unreadable block without a batch kept a seal provisional

- **Found by:** a tester (a model), with a loop device that had a lasting read error.
- **How it showed:** After a crash of all members, the footer of one server's open segment was unreadable. Keyed appends, puts and listings failed until the disk was declared lost.
- **Cause:** Trimming failed at any read error in the footer or in the unused part of a spare file. Recovery then marked the whole disk as unread, so its server was never heard.
- **Fix:** Trimming uses the footer's copy after a read error. Only a reused file has one, so it otherwise assumes a file of zeros. It removes unreadable bytes if they lie beyond the mark and every extent,
  and an unwritten block separates them from the last batch. A write follows the sync of the previous one, so either condition alone shows that they had no receipt. Both are required, since a mark may be stale and a block zeroed.
- **Tests:** `TestBadSectorAfterTheLastBatchLeavesItsDiskComplete`, `TestUnreadableFooterOfAReusedSegmentIsReplacedByItsCopy`, and `TestTrimmingRemovesNoUnreadableBatch` for the converse.
- **Cost:** None without a read error.
- **What remains:** A bad sector in a batch, in the 64 KiB after the last one, in a reused file's fingerprints or in a mark file still keeps its server unheard.
- **Rejected:** Treating unreadable fingerprints as damaged ones. A transient error would then leave old content in the file for good.
