# upgrade-14: a torn record broke `token list`

- **Found by** a model acting as a tester. After a bulk `token create` failed on a full disk, `token list` failed for ever.
- **Cause.** The next append continued the torn line, and one bad record ended the listing.
- **Fix.** An append first ends a torn line. The listing skips a torn record, whose token was never written out, and recovers a record that continues one.
- **Test.** `TestTornRecordHidesNoToken` in internal/ops/deployment tears the record at every byte.
- **Cost.** `token create` reads `tokens.jsonl` once.
- **Failed attempts.** None.
