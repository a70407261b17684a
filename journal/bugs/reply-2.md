# reply-2: S3 over HTTP/1.0 refused text that starts with a number

- **Found by:** a model acting as a tester.
- **How it showed:** A CSV file with matching digests got 400.
- **Cause:** net/http hides `Transfer-Encoding` in HTTP/1.0, so the check for chunks looks at the body, and took any number for a chunk size.
- **Fix:** S3 skips the check if the request states a digest. In both interfaces, a number above the size of the body is no chunk size.
- **Test:** `TestOpenCluster/ContradictoryBodies` in test/s3.
- **Cost:** A chunked HTTP/1.0 body whose `Content-Length` is below the size of its first chunk is taken as plain bytes.
- **Failed attempts:** None.
