# A new generation hid what the earlier one had confirmed

- **Found by:** a model, acting as a tester.
- **How it showed:** The servers were lost while `enable --new-generation` was still uploading. The restore and the waiver gave up blobs that `mirror read` returned from the same store.
- **Cause:** Restores, repair and waivers read only the map's generation and its ancestors, and a new generation has none.
- **Fix:** They read each log from every generation of the store (R36). A site's restore refuses a new generation that still lacks epochs of an earlier one, and names `--generation`.
- **Test:** `TestR36RestoreReturnsWhatOnlyAnEarlierGenerationHolds`, `TestR36RestoreNamesAnEarlierGenerationWithMoreEpochs`, `TestR36RestoreKeepsALossThatANewGenerationHasAccepted`.
- **Cost:** Five listings per log and generation. An agent of v0.6 still reads only its own.
