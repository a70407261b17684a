# input-5: a forged version 1 manifest hangs `files`

- **Found by** a model acting as a tester: 40,000 pointers to one index blob of 40,000 pointers kept `files` and a gateway's core busy without an end.
- **Cause.** `Walk` followed any number of pointers to one cached index blob, so it neither ended nor reached a check of the context.
- **Fix.** Index blobs of one object must not overlap, which no writer has ever done. A walk is then linear in the stored bytes, and makes a request, which
  checks the context, for each index blob. `files` keeps the files of a prefix whose manifest is too new or has a false checksum, chain or epoch.
- **Tests.** `TestWalkRejectsOverlappingIndexBlobs`, and `TestBadRecordAffectsOnlyItsOwnName` in client. The script exits with 0. The head now refuses its
  manifest for its size, so I also ran a copy with 4,000 root pointers, which is stored: it exits with 0.
- **Second fix.** While a chain had under 3 members, a pointer to an unknown epoch was `unavailable`, and failed `files` above it. `files` now reads an index blob
  only if its chain lists that range, which costs one request per index blob. Test: `TestFilesIgnoresAPointerToAnUnknownEpochInADegradedChain` in test/security.
