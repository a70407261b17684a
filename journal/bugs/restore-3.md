# restore-3: `usage` omits the blobs of a declared range that was restored from a backup

- **Found by:** a model acting as a tester. 785233b has it too.
- **How it showed:** A log was deleted on every server, declared lost without `--waive-proof`, and restored on one server. Every blob read back, but 5 of 8 calls of `usage` exited with 0 and omitted them (O33).
  It was observed for 16 s. By the code, it lasts for up to 2 minutes.
- **Cause:** `measureUncounted` in `internal/server/accounting/counter.go` subtracts every declared range, also one that the server holds again, so the response claims to be complete.
  `countPrefix` has put the range into `unreadable`, which only `saveCheckpointIfDue` clears.
- **Fix:** A response excuses only the declared ranges that the server does not hold. A pass counts a held one again at once.
- **Test:** `TestRestoredRangeIsCountedOrReportedAsUncounted`.
- **Cost:** None.
