# transfer-2: an open fsspec file returned the body of a redirect

- **Found by:** a model acting as a tester.
- **How it showed:** Behind a proxy that answered 302, `read` returned HTML.
- **Cause:** Open files send their own requests, which bypassed the check of the status.
- **Fix:** A callback checks every response, and requires 206 for a range. `open_async` and `pipe_file` get the request options. The curl recipes fail on a redirect.
- **Test:** `TestSecureCluster/fsspec_methods` in test/tools covers open files.
- **Cost:** None.
- **Failed attempts:** None.
