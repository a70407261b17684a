# ci-8: a test's HTTP client reported a write error in place of the response

- **Found by:** a model that repeated the tests on busy processors.
- **How it showed:** `TestBadUploadsAreRefused` failed with "broken pipe" in 2 of about 1,500 runs.
- **Cause:** The server answers 413 and closes the connection at the first byte above the limit. Go's client was still writing the end of the chunked body, and returns whichever comes first, the response or its write error.
- **Fix:** The test writes the body on its own connection, and requires the 413 even if writing the last chunk fails.
- **Test:** It passed 4,800 runs, and 200 with the race detector.
- **Cost:** None.
- **Failed attempts:** None.
