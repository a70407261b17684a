# gateway-7: the audit log omits the source of an S3 copy

- **Found by** a model acting as a tester: with `--audit-access`, no record named an object that was read by a copy.
- **Cause.** A request had one record, with its destination.
- **Fix.** A copy has a second record, `s3_copy_source`, with the request's outcome.
- **Test.** `TestRefusalsAreAudited` in test/s3. The script exits with 0. No cost.
- **Same mistake elsewhere.** A listing's record lacked the prefix, and that of an expired presigned URL the token ID. The signature is now verified
  before the time, so only an authentic ID is logged. The same test covers both.
