# seed-9: the simulation did not count a batch in a pack with a damaged summary

- **Found by:** seed 14009809 of `TestSeeds` at commit 75d1b5b.
- **How it showed:** A deduplicated retry got a receipt with `copies=3`, and the checker found the record on two servers (R1, R2).
- **Cause:** The simulation, not the server. The third server had copied a pack whose last block a fault had destroyed on the peer.
  That block held only a part of the summary, so the synced file reproduced all 43 batches. The checker counted no batch of such a pack.
- **Fix:** For a receipt, the checker also counts a synced pack that reproduces the whole batch from valid blocks.
- **Test:** `TestCheckCopiesCountsAPackOnlyIfItReproducesTheBatch` fails without the fix, also at 144d5ae. The seed passes at 75d1b5b with only the simulation changed.
  `TestR2PackWithADamagedSummaryOutlastsTheOtherCopies` shows that such a copy suffices after the other two and every catalog are deleted.
- **Cost:** None.
- **Failed attempts:** None.
