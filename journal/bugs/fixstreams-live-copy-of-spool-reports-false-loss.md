# A backup of a spool in use reported a false loss

- **Found by:** a model acting as a tester of the fixes to streams.
- **How it showed:** A copy by `tar` named a next frame beyond its last. `stream` exited with 14 and stated receipts for the missing frames, so every `cat` failed there. No release had this bug.
- **Cause:** The marks were copied after the segments, and looked like proof of a truncation.
- **Fix:** The marks have their file's identity, and [a copy ends with its last whole frame](../spool-damage.md#a-copy-of-a-spool-in-use).
- **Test:** `TestCopyWithLaterMarksEndsWithItsLastWholeFrame`, `TestCopyWithEarlierMarksStartsWithItsFirstSegment`.
- **Cost:** 8 bytes in the marks. The first start of a copy does not notice a truncation of its newest segment.
