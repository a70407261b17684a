# patch-4: the retry of an archived key failed while one server had no archive disk

- **Found by:** a model acting as a tester.
- **How it showed:** It got `unavailable`, although two members held the blob.
- **Cause:** The fill dropped the lack of space of a restore and reported a loss, for which a receipt must wait.
- **Fix:** A fill for a receipt returns that error, so the head omits the member from `copies`.
- **Test:** `TestR4RetryOmitsAMemberWithoutSpaceForItsMissingPack`.
- **Cost:** None.
- **Failed attempts:** None.
