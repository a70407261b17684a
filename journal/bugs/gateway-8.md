# gateway-8: repeated uploads take 8 MiB each outside the memory pools

- **Found by** a model acting as a tester: 200 repeated PUTs of one object took 1.7 GiB of a server.
- **Cause.** The comparison held the source's bytes for a whole stored blob, whatever its buffer, in case the blob was lost.
- **Fix.** For a blob above half the buffer, it first asks whether the blob is readable. If so, it only checksums the source's bytes.
- **Test.** `TestRepeatedUploadAllocatesNoBlobBeyondItsBuffer` in client, which measured 8.8 MB without the fix. The script exits with 0.
- **Cost.** While such a blob's chain is down, other content gets `unavailable` instead of `written`.
- **Second fix.** A blob that is lost, or that belongs to an object without a SHA-256, is still held whole, because a head compares only whole blobs.
  The request now takes those bytes from the pool `http_streams`, and so can get `overloaded`. Test: `TestRepeatedUploadChargesABlobThatExceedsItsWindow` in test/security.
