# `enable` continued the generation of an abandoned restore

- **Found by:** a model, acting as a tester.
- **How it showed:** A restore of the site was abandoned, and the old site repeated `enable`. A later restore lost 9 of 10 confirmed blobs.
- **Cause:** `enable` took the store's highest generation number for the cluster's. The agent ignored that generation's log limits, and accepted its map although that was later than the cluster's.
- **Fix:** `enable` refuses a generation whose map the cluster does not contain, and the agent makes the same comparison (R34). The agent counts inherited bytes only up to their limit.
- **Test:** `TestEnableContinuesOnlyAGenerationThatTheClusterContains`, `TestPollDetectsARollbackOfTheMap`.
- **Cost:** The old site needs `--new-generation`, and so a full upload.
