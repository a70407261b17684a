# An inaccessible earlier generation stopped the agent and every restore

- **Found by:** a model, acting as a tester.
- **How it showed:** With mode 0 on a superseded generation, the agent exited, and `mirror restore --accept-data-loss` failed. It was a regression of R36.
- **Cause:** Logs were read from every generation, and one failed listing failed them all.
- **Fix:** A refusal or read error in the listing of another generation yields a placeholder for its unknown objects. That blocks only a proof of absence, and `--accept-data-loss` gives it up like an object. A timeout still fails the listing.
- **Test:** `TestR35InaccessibleGenerationBlocksOnlyAProof`, `TestR35InaccessibleGenerationProvesNoLoss`.
- **Cost:** A restore then needs `--accept-data-loss`, since that generation may have a longer log.
