# interface-2: presigned uploads of the JavaScript SDK got `BadDigest`

- **Found by** a model acting as a user.
- **Cause.** By default the SDK computes a CRC-32 when it presigns `PutObject` or `UploadPart`. It has no body then, so the URL states the checksum of zero bytes.
- **Fix.** The gateway ignores a checksum that is in the query, equals that of zero bytes, and comes with `x-amz-sdk-checksum-algorithm`. It covers no byte of the content.
  A checksum in a header, any other value, and a value that the SDK's caller has stated are all still verified.
- **Test.** `PlaceholderChecksum` in test/s3.
- **Cost.** A URL that the SDK presigns for an empty `Body` accepts any content, like one without a checksum.
- **No fix exists for that.** With version 3.1205.0 of the SDK and one signing time, the URLs for `Body: ""` and for no `Body` were equal in every byte, with the signature. So a server that refuses content for one refuses every default presigned upload, which was this bug.
  For an empty `Buffer`, or `ContentLength: 0`, the SDK signs the length, which the signature then enforces. `plain_use_succeeds_falsely.py presigned` shows the remainder.
