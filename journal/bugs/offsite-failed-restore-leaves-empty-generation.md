# A failed restore could not be repeated

- **Found by:** a model, acting as a tester.
- **How it showed:** The first write of `mirror restore --site` failed on a full store. Each repetition said that the store had no mirror of generation 2.
- **Cause:** The empty directory of the failed write counted as the latest generation.
- **Fix:** A generation counts only if it has a record or logs.
- **Test:** `TestForeignAndEmptyDirectoriesAreNoGenerations`.
- **Cost:** One listing per generation.
