# gateway-14: `OPTIONS *` keeps a connection without a token open

- **Found by** a model acting as a tester, on the HTTP and S3 ports.
- **Cause.** net/http answered that request itself.
- **Fix.** It reaches the handlers, which close the connection of a caller without a token.
- **Test.** `TestSecureCluster/GeneralOptions` in test/s3. The script exits with 0. No cost.
- **Second fix.** A refused request that announced a body and sent none held its connection for 60 s, while net/http waited to discard that body.
  Without a token, that wait is now 5 s (`TestAnonymousRequestWithAnUnsentBodyLosesItsConnection`).
