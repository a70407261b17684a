# hedge-1: with slow registry syncs, a server's return stopped a working chain

- **Found by:** a model acting as a tester. The fix of [fence-5](fence-5.md) caused it; 785233b, which has no write check, has it too.
- **How it showed:** With 1.6 s per sync, appends stopped for 15 to 50 s in 6 of 7 runs.
- **Cause:** The write check passed within its 4.5 s, so the chain was sealed. The commit and the reads that would discover it then exceeded their 1.5 s.
- **Fix:** The check of an optional change has the commit's timeout again.
- **Test:** `TestP5OptionalChangeWaitsWhileRegistryWritesExceedTheCommitTimeout`. It fails without the fix.
- **Cost:** A server rejoins a working chain only while the registry answers a write within 1.5 s.
- **Failed attempts:** None.
