# One flipped bit blocked every intact frame of a spool

- **Found by:** a model acting as a tester.
- **How it showed:** Each run exited with 14 and sent nothing, even if the damaged frame was acknowledged. The only remedy discarded 20 intact frames.
- **Cause:** Any damage failed the start, and the spool did not record which frames were stored.
- **Fix:** It records that, and each part's header has its numbers. A writer [skips damage](../spool-damage.md) to stored frames. After other damage it sends the intact frames, and fails once with the numbers of the others.
- **Test:** `TestSpoolGivesUpOnlyDamagedFrames` and `TestDamageToAStoredFrameIsHarmless` flip each byte of the headers and marks, and truncate and delete each file.
- **Cost:** About 17 more bytes for each part, and a write without a sync before each batch of acknowledgments.
