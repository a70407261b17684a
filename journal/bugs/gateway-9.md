# gateway-9: S3 stores chunk framing, or ignores a checksum

- **Found by** a model acting as a tester, with three kinds of PUT that contradict themselves.
- **Cause.** A body without the aws-chunked marker was not compared with `x-amz-decoded-content-length`. The check for chunks in HTTP/1.0 was only in the HTTP
  interface. HTTP trailers were checked only before the body, when only the announced ones are known.
- **Fix.** All three fail before the object is created. Both interfaces share the check for HTTP/1.0.
- **Test.** `TestOpenCluster/ContradictoryBodies` in test/s3. The script exits with 0.
- **Cost.** As over HTTP, content that itself looks like chunks needs HTTP/1.1.
