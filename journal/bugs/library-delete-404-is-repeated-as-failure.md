# A DELETE that returned 404 was repeated as a failure

- **Found by:** a model, acting as a tester.
- **How it showed:** Against a mock, the agent sent nine requests for one chunk in 30 s, and `status` reported a problem.
- **Cause:** `Delete` passed `NoSuchKey` on, which some services return where Amazon answers 204.
- **Fix:** It counts as success.
- **Test:** `TestS3DeletesAnAbsentObject`.
- **Cost:** None.
