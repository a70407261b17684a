# connector-10: S3 refused a directory marker of about 1,000 bytes

- **Found by:** a model acting as a tester.
- **How it showed:** Its PUT and its HEAD got 400.
- **Cause:** The stored name of a marker has a prefix, which counts against the limit of 1,024 bytes.
- **Fix:** Such a marker is stored under the start of its name and 32 digits of that name's SHA-256, with the rest in its metadata. A listing restores the names, and sorts those that share the start. Shorter markers keep their names.
- **Test:** `TestOpenCluster/LongMarkers` in test/s3 compares listings with a model.
- **Cost:** A listing reads the manifest of each such marker. A server of an earlier release lists it under the shortened name.
- **Failed attempts:** A first fix only made reads answer 404.
