# interface-1: an S3 copy by s5cmd stored another object's bytes

- **Found by** a model acting as a user. s5cmd 2.3 writes the source `GFP RFP.tif` as `GFP+RFP.tif`. The copy got the bytes of the object with the plus sign, and exited with 0.
- **Cause.** The gateway decoded `x-amz-copy-source` and the request's path as RFC 3986 does. S3 takes an unencoded `+` for a space in both.
- **Fix.** `decodeName` decodes both as S3 does. Other clients send a `+` unencoded, so the request is refused if that reading names an existing object within the token's scope.
  A copy is exempt if its destination repeats the spaces, as in a recursive copy: s5cmd could otherwise never copy such a pair. Signatures cover the decoded path,
  so a URL that is presigned for `a%2Bb` cannot read `a b`.
- **Other decoders.** Queries already took `+` for a space, and listings encode both characters. The HTTP interface keeps a `+` in a path, as web servers do.
- **Tests.** `PlusInCopySource`, `PlusInPath`, `PlusInPresignedURL` and `PlusOutsideScope` in test/s3.
- **Cost.** One more lookup for a name with an unencoded `+`. An upload to such a path now creates the name with a space.
- **Wrong guess.** `URL.EscapedPath` is not always the path as sent: beside an unencoded `é` it turns `%2B` into `+`.
