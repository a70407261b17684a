# client-8: a resumed `Cat` kept every older blob in memory

- **Found by** a model acting as a tester. With `AppendedBetween` and `ResumeFrom`, 1,000,000 older blobs took 128 MiB.
- **Cause.** The merger's set of undecided blobs was a plain map.
- **Fix.** It spills to a temporary file, like the other collections.
- **Test.** `TestUndecidedRecordsLeaveMemory` in internal/client/ordering.
- **Cost.** Up to 150 more bytes of `$TMPDIR`, a hash and a few file accesses for each such blob.
- **Failed attempts.** None.
