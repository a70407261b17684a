# gateway-4: an `append` token learns stored bytes through the gateway

- **Found by** a model acting as a tester, with a forged version 1 manifest and S3 HEAD requests with two ranges.
- **Cause.** Gateways act with a member's rights, and followed the pointers of any manifest for a caller that may not read: in a HEAD with several
  ranges, and in a repeated PUT, which also restored lost blocks for any writer.
- **Fix.**
  - HEAD reads no content.
  - The head refuses a version 1 manifest whose name is a blob prefix. Other version 1 manifests stay valid, since clients are upgraded last.
  - A gateway's upload has its caller in the context. The client then refuses to read or to vouch for a digest unless that caller could, and a new
    flag of `CompareRequest` makes the head apply its rule against guessing. This also covers manifests that are already stored.
- **Tests.** `TestOpenCluster/HeadWithRanges` in test/s3; `TestGatewayHasOnlyThePermissionsOfItsCaller` and `TestHeadRefusesInvalidManifests` in test/security.
  The script exits with 0.
- **Cost.** Restoring a larger object over HTTP or S3 needs an `admin` token, as docs/runbook.md states. An older head refuses the flag, so during a rolling
  upgrade an `append` token gets 503 from an upgraded gateway when it repeats an object that has version 1 blobs or lost ones.
