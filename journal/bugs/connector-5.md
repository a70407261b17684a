# connector-5: the rclone recipes omitted a Unicode variant of a name

- **Found by:** a model acting as a tester.
- **How it showed:** `rclone copy` copied one of two objects and exited with 0.
- **Cause:** By default rclone normalizes names before it compares them.
- **Fix:** The recipes set `RCLONE_NO_UNICODE_NORMALIZATION`.
- **Test:** `TestRcloneRecipesDisableNormalization` in test/manual.
- **Cost:** None.
- **Failed attempts:** None.
