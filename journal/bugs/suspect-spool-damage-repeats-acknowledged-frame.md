# Damage to a spool's last sync repeated an acknowledged frame

- **Found by:** a model acting as a tester, in 3 of 3 runs.
- **How it showed:** After a kill and one flipped bit, `next frame` was 9 although frame 9 was acknowledged. `cat` returned it twice, and nothing warned.
- **Cause:** Only a later part's header told damage from a torn write, and the last sync has none.
- **Fix:** A [file of marks](../spool-damage.md) is synced after the frames and before they are sent. It also survives a truncated or deleted segment.
- **Test:** `TestDamageToAStoredFrameIsHarmless`, `TestDamageToTheLastSyncOfVersion1IsNoTornEnd`.
- **Cost:** A second sync for each batch of frames. v0.6 refuses a spool of version 2.
