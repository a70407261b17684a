# delta-1: a spare did not notice its failed disk

- **Found by:** a model acting as a tester.
- **How it showed:** The filesystem of an idle spare shut down. `status` showed no problem, and a chain took that spare and stayed at 2 copies.
- **Cause:** Only the servers of a chain made test writes.
- **Fix:** A server in no chain makes one on each disk every 30 s. It can still be chosen between a failure and its next test.
- **Test:** `TestSpareWhoseDisksFailWhileIdleIsSkipped`.
- **Cost:** One small synced write per disk of a spare every 30 s.
- **Failed attempts:** None.
