# A restore dropped the epoch whose projection the store had lost

- **Found by:** a model, acting as a tester.
- **How it showed:** The projection of a chain's last epoch was deleted. `mirror restore --site` exited with 0, and the waiver gave up blobs that `mirror read` returned.
- **Cause:** Only the keys of projections counted as epochs.
- **Fix:** The key of a chunk, pack or salvaged range shows its epoch too, in `lineage.Evidence` and in a site's history. An inherited log counts if the map's gap names it. The restore refuses.
- **Test:** `TestR36RestoreRefusesALogWhoseProjectionIsLost`.
- **Cost:** A restore lists each chain's logs once more.
