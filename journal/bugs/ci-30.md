# ci-30: a test of the mirror took a second upload for a deletion

- **Found by:** CI, once. 150 repetitions did not show it.
- **Cause:** The test inferred that a chunk was deleted if its range was uploaded again. After a damaged pack, the agent may upload the range again although the chunk remains. That costs only traffic (R21).
- **Fix:** The test looks for the first chunk's key, which is unique. Its mutants are still killed.
