# A refused restore advised an outdated generation

- **Found by:** a model, acting as a tester.
- **How it showed:** Generation 3 was incomplete, and the refusal advised `--generation 1` before `--generation 2`. The first gave up all that generation 2 had confirmed, without a warning.
- **Cause:** Every earlier generation with a further epoch got its own advice.
- **Fix:** The refusal names one: the latest, unless an earlier one has more of the history, or the latest is a restore that the cluster does not descend from. `--generation` warns that it gives up the later generations.
- **Test:** `TestR36RestoreAdvisesTheGenerationThatTheClusterUsedLast`.
