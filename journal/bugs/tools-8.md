# tools-8: an HTTP/1.0 upload whose first line is `0` got 400

- **Found by:** a model acting as a tester.
- **How it showed:** A CSV file with CRLF and a matching `Content-MD5` was refused.
- **Cause:** The check for hidden chunks ignored all that follows a last chunk, and the HTTP interface applied it despite a digest.
- **Fix:** The bytes after the last chunk must parse as trailer fields. A digest in the header skips the check, as in S3.
- **Test:** `TestChunkedFramingEndsWithTrailers` in internal/gateway/frontend, and `TestUploadIsStoredAsSentOrRefused` in test/http.
- **Cost:** None. Without a digest, an HTTP/1.0 body that is valid in the chunked coding is still refused.
- **Failed attempts:** None.
