# review-4: the loser of two conditional multipart completions got 403

- **Found by:** a model that read the code.
- **How it showed:** Of concurrent completions with `If-None-Match: *`, some got `AccessDenied` instead of `PreconditionFailed`.
- **Cause:** If the object appeared after the check of the condition, the early comparisons reported other bytes without regard to it. `CopyObject` shares them.
- **Fix:** Their error goes through `ClassifyConflict`.
- **Test:** `TestOpenCluster/ExclusiveCompletion` in test/s3. It races the requests, so it finds the bug only in some of its 10 rounds. No test races copies.
- **Cost:** None.
- **Failed attempts:** None.
