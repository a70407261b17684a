# gateway-6: s3fs reports every absent bucket as existing

- **Found by** a model acting as a tester: `exists` was true for any bucket, and `mkdir` failed.
- **Cause.** After a failed `HeadBucket`, s3fs asks `GetBucketLocation`, which answered 200 for every bucket.
- **Fix.** That request and `GetBucketVersioning` answer `NoSuchBucket`, as S3 does.
- **Test.** `TestOpenCluster/Buckets` in test/s3. The script exits with 0.
- **Cost.** Both requests list one name, so they fail during an outage. By its source, minio-go without a region asks for the location first, and so needs an existing bucket.
