# A checkpoint from the future stayed the latest

- **Found by:** a model, acting as a tester.
- **How it showed:** The agent's clock was a day ahead for some seconds. A later restore stated that everything before that future time was restored.
- **Cause:** Checkpoints were numbered by the wall clock, and the highest number counts.
- **Fix:** A checkpoint's number exceeds every listed one.
- **Test:** `TestCheckpointFromAClockThatWasAheadIsSuperseded`.
- **Cost:** None. The stated time is still the agent's, so it is wrong while that clock is.
