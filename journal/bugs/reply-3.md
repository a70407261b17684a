# reply-3: `GetBucketLocation` needed every chain

- **Found by:** a model acting as a tester.
- **How it showed:** With one chain down, minio-go without a region read nothing.
- **Cause:** The fix of gateway-6 made the request list the bucket.
- **Fix:** If the listing is unavailable for 10 s, the request answers with the location. Proven absence still gets `NoSuchBucket`.
- **Test:** The outage in test/s3/faults_test.go.
- **Cost:** During an outage the answer takes up to 10 s, and s3fs can take an absent bucket for an existing one.
- **Failed attempts:** None.
