# reclaim-1: damage beyond a seal kept an archived segment

- **Found by:** seed 8300004690 of `TestSeeds` at commit ce54bec6, and again by 9290028551 at 25c85664.
- **How it showed:** A server kept a segment whose remaining batches were all in packs, also after a restart. No answer was wrong.
- **First diagnosis:** The extent of the uncommitted rest was thought to keep the file. The archiver does move that extent, damaged or not.
- **Cause:** A truncation had left the file's end inside a block. Reclamation scans the part beyond the seal for intact batches, and a direct read of that unaligned range failed. Unread bytes keep a file.
- **Fix:** The scan ends at a block boundary.
- **Test:** `TestArchivedSegmentIsDeletedDespiteDamageBeyondItsSeal`. Only its truncation inside a block fails without the fix.
- **Cost:** None.
