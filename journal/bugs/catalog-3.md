# catalog-3: a failing compaction stalled lookups and insertions

- **Found by:** a model reading 2f5e6884 and Pebble's source.
- **Cause:** `handleBackgroundError` slept for 100 ms to slow the next attempt. Pebble calls it under `DB.mu`, which a flush, an insertion and the close of an iterator can need.
- **Fix:** The handler only notes the time of the next attempt. A read of a table that fails before then waits, outside the mutex. A read that succeeds never waits.
- **Test:** `TestBackgroundErrorDoesNotWait` fails without the fix. `TestFailingCompactionIsRepeatedSlowly` fails without the wait.
- **Rejected:** Deleting the wait. Pebble 2.1.7 postpones a failed compaction by 30 s, but only for inputs beyond level 0. One within level 0 would spin, and ten errors start a rebuild.
  A `CompactionScheduler` of our own could refuse the attempt, but the default one has no exported constructor to wrap.
- **Cost:** While a compaction fails, a lookup whose own read fails gets its error up to 100 ms later.
