# storage-13: a seal stayed provisional after the newest pack lost its first block

- **Found by:** seed 61100072 of `TestSeedsWithABlockLostInEveryCopy` ([runbook-9](runbook-9.md)).
- **How it showed:** Every copy of the live log's last pack had an invalid first block, and all members lost power. No member was ever heard.
- **Cause:** Such damage marks the whole pack. Its last batch was above the recorded watermark, and intact, so it was neither held nor proven to be damaged.
- **Fix:** Only committed batches are packed, so the end of a pack counts as a recorded watermark.
- **Test:** `TestSealIsFinalAfterTheNewestPackLosesItsFirstBlock`.
- **Cost:** None.
- **Failed attempts:** None. The first two versions of the test passed without the fix, because a later header covered the pack.
