# A disk with a read error in recovery was never repaired, and still got new segments

- **Found by:** a tester (a model), with a loop device that had a lasting read error.
- **How it showed:** `status` called the disk failed, and stayed at "46 MB of 49 MB missing, no progress". New segments kept going to that disk.
- **Cause:** An unread disk stays usable, but none of its extents counts as a copy. Each reread examined the logs that had no final seal at the start of the process, so it met the same sector until a restart.
  The extent before that sector got no index either, because its file could not be trimmed. Placement ignored the state.
- **Fix:** A reread skips the logs whose seal has become final and which the server holds whole, as a start does. So the disk recovers once repair has copied the unreadable batches.
  An extent is indexed although a read error prevents the trimming. An unread disk is the last choice for a new file.
  The tester's own trigger [no longer makes the disk unread](marks-unreadable-footer-keeps-seal-provisional.md).
- **Test:** `TestDiskWithAnUnreadableBatchGetsNoSegmentAndRecoversAfterRepair`.
- **Cost:** None.
- **Rejected:** Failing the disk, so that repair copies all of it. One sector would move terabytes, and the batches on that disk would be missing from the seal's report.
- **What remains:** A disk whose directories cannot be listed stays unread, and is copied only once it is declared lost.
