# object-1: the rclone recipes omitted or renamed objects with rclone's escape characters

- **Found by:** a model acting as a tester.
- **How it showed:** `rclone copy` wrote only one of `a‛b` and `a‛‛b`, turned `␉` into a tab, and exited with 0.
- **Cause:** rclone encodes names by default, and the recipes left that on. The server's listing was right.
- **Fix:** The WebDAV and S3 recipes set both encodings to the one that rclone uses internally.
- **Test:** `TestRcloneRecipesDisableNormalization` requires the settings, and test/tools runs the recipes. The tester's script, with real rclone, passes.
- **Cost:** None on Linux. Windows needs the default local encoding, and is untested.
- **Failed attempts:** `Raw` caused [probation-1](probation-1.md).
