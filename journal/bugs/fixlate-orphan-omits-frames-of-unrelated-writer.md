# A lost first part made a reader omit frames of an unrelated writer

- **Found by:** a model acting as a tester of the fixes to streams.
- **How it showed:** One writer was paused with parts in flight, and another lost its part 1. `cat --allow-incomplete --position-file` omitted frames of the first, which were then acknowledged. No release had this bug.
- **Cause:** The reader assumed a receipt for every part that was older than the writer without part 1.
- **Fix:** It [assumes none](../skipping-lost-frames.md#a-writer-whose-first-part-is-lost).
- **Test:** `TestOrphanPassesNoGapOfAnotherWriter`.
- **Cost:** A restore can [withhold intact frames](fixstreams-restore-strands-intact-frames-of-spool.md) again. `cat` then fails with `data lost` and names them.
