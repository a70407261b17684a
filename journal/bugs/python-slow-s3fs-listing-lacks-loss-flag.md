# A slow listing for s3fs lacked the flag of a loss

- **Found by:** a model acting as a tester.
- **How it showed:** A listing that took over 2 s had no `X-Has-Unidentified-Loss`.
- **Cause:** Its header was sent before the chains had answered.
- **Fix:** The body then has a comment.
- **Test:** `checkSlowListings` of `TestToolsAfterAWaiver`.
- **Cost:** None.
