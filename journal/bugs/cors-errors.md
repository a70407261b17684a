# cors-errors: a browser could not read an error of S3

- **Found by:** a model that tested a running cluster.
- **How it showed:** With `--cors-origin`, 403, 404 and 416 from the S3 port lacked `Access-Control-Allow-Origin`. A viewer got a network error for an empty chunk.
- **Cause:** An error keeps only listed headers, and the list lacked those of CORS.
- **Fix:** It has them, and `Vary`.
- **Test:** `TestConfiguredOriginReadsErrors`.
