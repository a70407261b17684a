# lost-part-1: an unacknowledged part that is lost stopped its stream

- **Found by:** a model that reviewed the simulation, and raised the rate of its losses of a marked batch from 1 in 150 seeds to 1 in 4. At 98c35a34, seed 53 of `TestStreamSeeds` showed it too.
- **How it showed:** Of 291 runs with such a loss, about half had streams, and 4 failed. In 3, the writer's retry got `data_lost`. In 2 of those it got that at each start with its spool, also after the declaration.
  In 1, the writer went on, and `cat` ended at the lost part. No receipt was lost.
- **Cause:** The head found the part's request ID, and could not prove that the retry had the lost bytes. A reader used only the first copy of a part.
- **Wrong guess:** That the fix needs a change of R30. R29 lets a part be stored twice, and a part with one readable copy is not missing.
- **Fix:** The head stores the retry again. After `data_lost`, a reader lists the prefix again and reads each other copy. Its position still covers the lost one.
- **Without a readable copy:** No part states the receipts of a writer's last parts, so the lost one may have been acknowledged, and the read must not end without an error.
  The reader defers the frames of that writer and of its spool, returns those of the others, and then fails with `data_lost`. So a writer that restarts without a spool stays readable.
  A follower reads the part again after each new copy. It fails if a later part states its receipt, or else after its timeout, unless it has `--allow-incomplete`.
- **Limit:** A read that has emitted pieces of the frame fails at once. That takes a frame above 256 MiB, or one of several parts over HTTP.

| Rejected option | Reason |
| --- | --- |
| The head overwrites the lost bytes with the retry's | Only a CRC would vouch for them, and a caller can choose bytes for any CRC |
| The reader keeps the copies that it has dropped | A later copy may not be listed yet, and every read would pay the memory |
| The reader starts again from its own position, without the lost copy | It would keep a position for every blob, and repeat the pieces of a split frame |
| A lost part above the stated receipts is an ordinary gap | It would silently omit an acknowledged last frame |

- **Tests:** `TestR29HeadStoresTheRetryOfALostPartAgain`, those in `client/lostparts_test.go`, and `TestSeedsWithALostMarkedBatch/streams`. Of its first 1,000 seeds, 231 lost a batch and 22 stored a lost part again.
  Three failed for a fault of the test: its probe's client still had the weight zero for a chain, so another chain took its appends. It now refreshes its map in that case.
