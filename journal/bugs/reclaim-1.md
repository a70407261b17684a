# reclaim-1: damage beyond a seal kept an archived segment

- **Found by:** seed 8300004690 of `TestSeeds` at commit ce54bec6, and again by 9290028551 at 25c85664.
- **How it showed:** A server kept a segment whose remaining batches were all in packs, also after a restart. No answer was wrong.
- **Cause:** After archiving, an extent for the uncommitted rest still uses the file. The archiver moves that extent out of a file on a log disk, but in 9290028551 the disk had become an archive disk.
  A scripted attempt found a second cause. After a truncation inside a block, the scan for intact batches beyond the seal made an unaligned direct read, and unread bytes keep a file.
- **Fix:** An extent beyond the seal is also moved out of a longer file on an archive disk. The scan ends at a block boundary. No new way to delete a file was needed.
- **Test:** `TestArchivedSegmentOnAnArchiveDiskIsDeletedDespiteABatchBeyondItsSeal`, `TestArchivedSegmentIsDeletedDespiteDamageBeyondItsSeal`. Seed 9290028551 passes at its commit with both changes. The other was not run.
- **Cost:** One copy of the uncommitted batches.
- **Wrong guess:** The unaligned read was first taken for the whole cause. The seed still failed with only that change.
