# A lone upload starved itself under a rate quota

- **Found by:** a model acting as a tester.
- **How it showed:** `put -r` of 160 MiB at a quota of 2 MB/s failed after 30 s, although it stored at that rate throughout.
- **Cause:** The head admits whichever write comes first. Each blob retried by itself, and the others' receipts did not extend its deadline.
- **Fix:** A client queues the writes of a quota for each chain, oldest first. A receipt counts as progress for all of them.
- **Test:** The tests of client/ratequeue_test.go.
- **Cost:** A write still fails if the quota admits none for a whole timeout, as after a blob of 8 MiB at under 280 kB/s.
