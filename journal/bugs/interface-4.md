# interface-4: a refused upload ended in a connection reset

- **Found by** a model acting as a user. A POST of 10.6 MB from Python's `http.client` got a reset instead of 413, so it looked retryable.
- **Cause.** That client reads only after its last write, and net/http closes a connection with over 256 KiB of unread body. The S3 interface read up to 64 MiB before it
  answered, but not for a refused signature. The HTTP interface read nothing.
- **Fix.** Both send the refusal at once, and then discard bytes until the caller closes, for up to 60 s, or 5 s without a valid token. S3's own mechanism is deleted.
- **Tests.** `TestRefusalReachesCallerThatSendsFirst` and `TestRefusedBodyIsDiscardedOnlyUntilTimeout`.
- **Cost.** A refused body above 64 KiB ends its connection. A client that sends for over 60 s without reading still gets a reset.
- **Rejected.** Reading `Request.Body`: a chunked one fails for good once a read was interrupted, as it is when a blob exceeds its limit.
