# receipt-1: listings of a growing file starved behind the commit record

- **Found by:** a model acting as a tester.
- **How it showed:** With 8 MiB appends on links of 50 Mbit/s, `chunks` failed for its whole 30 s. It was a regression of record-1.
- **Cause:** The wait for the record ended after 1 s, less than one batch takes, and each retry selected a newer batch.
- **Fix:** The wait goes on, for up to 30 s, while log bytes arrive.
- **Test:** `TestR1ReadWaitsForACommitRecordBehindASlowBatch`.
- **Cost:** Such a listing takes as long as the batches in flight: 2 s in the script.
- **Failed attempts:** None.
