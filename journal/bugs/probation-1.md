# probation-1: with the `Raw` encodings, rclone used another path than its argument

- **Found by:** a model acting as a tester. It was a regression of the first fix of [object-1](object-1.md).
- **How it showed:** `rclone cat store:lab1/1／9/reads` returned the bytes of `lab1/1/9/reads`, with exit code 0.
- **Cause:** rclone decodes its arguments unless the backend's encoding equals its internal one. `Raw` does not encode them again.
- **Fix:** The recipes set both encodings to that one, `Slash,Dot,Ctl,Del`. The tester tried it with 170 names and 42 path arguments on Linux.
- **Test:** `TestRcloneRecipesDisableNormalization` requires that value. Both testers' scripts pass with real rclone.
- **Cost:** None.
- **Failed attempts:** None.
