# ci-1: one slow comparison postponed a registry node's next one

- **Found by:** CI, on a loaded machine.
- **How it showed:** `TestDamagedMajorityCopiesTheIntactNode` timed out. The nodes first noticed the damage about 90 s after it.
- **Cause:** The pause after a comparison was 100 times its duration, so a request that waited 1 s postponed the next comparison by 100 s. This is inferred from the logs and the code.
- **Fix:** The pause depends on the compared bytes: 5 s per MB, between 5 s and 1 h.
- **Test:** That test, which fails without the fix only under load.
- **Cost:** None measured.
- **Failed attempts:** None.
