# tools-6: a filter flag with a trailing space selected nothing

- **Found by:** a model acting as a tester.
- **How it showed:** rclone selected the files of `--include "*.bam "`. `sync` omitted them, and `compare` exited with 0.
- **Cause:** The space was part of the pattern.
- **Fix:** Such a pattern is refused.
- **Test:** `TestFilterRefusesWhatItWouldMisread`.
- **Cost:** None.
- **Failed attempts:** None.
