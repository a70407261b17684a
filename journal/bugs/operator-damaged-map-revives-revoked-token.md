# One flipped bit in a mirrored map revived revoked tokens

- **Found by:** a model, acting as a tester.
- **How it showed:** The latest map in the mirror was damaged. A restore of the site took the previous one, exited with 0, and a revoked token read data again.
- **Cause:** Only an unreadable later map stopped a restore, not a damaged or missing one. And each map, revocation list and projection was stored once.
- **Fix:** Each is stored twice. A restore refuses, unless `--accept-data-loss`, if a listed map or a checkpoint has a later version than the map that it can read. The next generation's checkpoint gets the restored version, so the loss needs no second acceptance.
- **What remains:** What v0.6 stored has one copy. The audit uploads again only what has no valid copy.
- **Test:** `TestR36RestoreNeedsOneCopyOfEachMapAndProjection`, `TestR36RestoreRefusesToUndoALostMap`.
- **Cost:** Two more requests for each epoch and map before the first chunk that depends on it.
