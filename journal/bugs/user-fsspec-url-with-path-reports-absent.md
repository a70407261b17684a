# A URL with /v1/objects made every object absent

- **Found by:** a model acting as a tester.
- **How it showed:** With rclone's URL in `CHAINSTORE_URL`, `exists` was false for stored objects.
- **Cause:** Only the scheme was checked, and every 404 counted as proof.
- **Fix:** Such a URL is refused. A 404 counts only with the headers of the server's errors, so a proxy's own is an error too.
- **Test:** `test_invalid_options` and `test_failure_is_no_absence`.
- **Cost:** A proxy must keep `Content-Type` and `Vary`.
