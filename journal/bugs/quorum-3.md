# quorum-3: `verify` said "intact" while no present disk held an acknowledged blob

- **Found by:** a model acting as a tester.
- **How it showed:** Both members of an epoch crashed, and returned without the log disk that held the blob. Its read was `unavailable`.
- **Cause:** `verify` reads a log up to its seal, and considered an unknown end only after a disk was declared lost or formatted.
- **Fix:** A server that lacks a disk fails its verification with `unavailable` while it is pending in a seal that has heard no member.
- **Test:** `TestVerificationFailsWhileEveryMemberLacksALogDisk`.
- **Cost:** None.
- **Failed attempts:** None.
