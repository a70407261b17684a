# seed-unnamed-segment: the check of R17 blamed the wrong segment for a failed directory sync

- **Found by:** seed 700008798 at 8e288490. The checker was wrong.
- **Trace:** server-1 copies several gaps of one log at once, while its directory syncs fail at random. One task writes a new segment, fails to sync the directory, and deletes the file,
  which it has never published. Another task's sync had made that name durable meanwhile, so the checker saw the server's only copy of a committed batch.
- **Why the server is right:** It has reported that batch to nobody, and R5 forbids it to rely on the file. It copies the batch again.
- **Cause:** The checker excused the directory's *newest* segment after a failed sync, which assumed one writer per log. It also excused that segment if the failed sync was someone else's, such as the indexer's.
- **Fix:** It excuses exactly the segment that the failing task has created and not yet made durable. That is stricter for every other segment.
- **The fix was incomplete:** With two log disks, each operation runs in its own task, so the checker never matched the sync with the creation, and excused nothing. Seed 9230000027 of a later commit showed that.
  It now follows the task that started those. The same mistake had kept faults from being aimed at the naming of a reused file on such servers.
