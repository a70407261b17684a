# unpack-1: a power loss and a catalog rebuild brought back a damaged pack

- **Found by:** a change of the schedule of `TestPackIsCompletedFromSegmentsThatLackOneBatch`, which had passed on 2f5e6884 only because it ended before the next repair.
- **How it showed:** A damaged pack was replaced with a better segment. After a power loss and a rebuild, the server used the pack again, and counted its damaged blocks as held until it read them.
- **Cause:** The pack's deletion was not synced, and recovery prefers a pack to a segment.
- **Fix:** The directory is synced after that deletion.
- **Test:** The same one, which now expects no pack after the power loss.
