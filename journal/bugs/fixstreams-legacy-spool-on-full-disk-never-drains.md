# A spool of v0.6 never drained a full disk

- **Found by:** a model acting as a tester of the fixes to streams.
- **How it showed:** With a backlog of one segment, each run sent it again, freed nothing, and ended with `no space`.
- **Cause:** Only the marks could keep the position while the newest segment was truncated, and they had no space.
- **Fix:** The header of such a segment is overwritten with the position and synced before the truncation.
- **Test:** `TestSpoolOfVersion1DrainsAFullDisk`.
- **Cost:** A power loss may tear a header that exceeds one sector, with a prefix of over 400 bytes. The start then fails; every frame is saved.
