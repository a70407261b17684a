# interface-2: presigned uploads of the JavaScript SDK got `BadDigest`

- **Found by** a model acting as a user.
- **Cause.** By default the SDK computes a CRC-32 when it presigns `PutObject` or `UploadPart`. It has no body then, so the URL states the checksum of zero bytes.
- **Fix.** The gateway ignores a checksum that is in the query, equals that of zero bytes, and comes with `x-amz-sdk-checksum-algorithm`. It covers no byte of the content.
  A checksum in a header, any other value, and a value that the SDK's caller has stated are all still verified.
- **Test.** `PlaceholderChecksum` in test/s3.
- **Cost.** A URL that the SDK presigns for an empty `Body` accepts any content, like one without a checksum.
