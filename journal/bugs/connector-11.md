# connector-11: during an outage, the `walk` of s3fs reported a tree as empty

- **Found by:** a model acting as a tester.
- **How it showed:** With one chain down, `walk` returned no files and no error.
- **Cause:** fsspec's `walk` takes any `OSError` for an empty directory. s3fs 2026.9.0 turns every S3 error response into an `OSError`, whatever its status and code. Its read timeout of 15 s, which precedes the gateway's 503, is one too.
- **Fix:** For the user agent `aiobotocore`, a slow listing sends white space, and a server's failure aborts the response. That is a `ConnectionClosedError`, which s3fs retries and then raises.
- **Test:** `TestUploadSurvivesItsServerAndOutageIsNotAbsence` in test/s3. The script, with the real s3fs, exits with 0.
- **Cost:** Such a client sees a closed connection instead of the error's message, which is in the server's log. fsspec's `isfile` catches every exception, so no response can keep it from answering False.
- **Failed attempts:** Aborting the 503 alone changed nothing, because the read timeout came first.
