# reply-3: `GetBucketLocation` needed every chain

- **Found by:** a model acting as a tester.
- **How it showed:** With one chain down, minio-go without a region read nothing.
- **Cause:** The fix of gateway-6 made the request list the bucket.
- **Fix:** If the listing is unavailable for 10 s, the request answers with the location. Proven absence still gets `NoSuchBucket`.
- **Test:** The outage in test/s3/faults_test.go.
- **Cost:** During an outage the answer takes up to 10 s, and s3fs can take an absent bucket for an existing one.
- **Failed attempt at that remainder:** A build answered 503 unless the listing succeeded. With one of two chains down, s3fs 2026.9.0 then said that a bucket with an object did not exist, and minio-go needs the answer too.
- **No fix exists for it:** s3fs's `exists` turns every error and timeout of a bucket's requests into `False`, so it has no third answer. A bucket whose only object is on the stopped chain looks like an absent one to every other server.
  To tell them apart, the first write to a bucket would need every chain, which breaks appends during an outage. `plain_use_succeeds_falsely.py bucket` shows it.
