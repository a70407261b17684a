# A second agent uploaded the seal of a rolled-back chain

- **Found by:** a model, acting as a tester.
- **How it showed:** One of two chains was rolled back and then handed slots over. The other chain's agent uploaded its epochs. After a restore of the site, a confirmed receipt read `unwritten`.
- **Cause:** An agent compared a seal only with the ranges that it had listed or uploaded itself, which are none for another agent's chain. A duplicate agent had the same hole.
- **Fix:** Every upload of a projection follows a listing of the chain's epochs and of the logs that it seals finally (R34).
- **Test:** `TestSealIsComparedWithWhatOtherAgentsHaveMirrored`.
- **Cost:** Three listings per epoch change, before the new epoch's first chunk.
