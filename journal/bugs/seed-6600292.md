# A spool's resent part was stored twice on one chain after a new cluster map

- **Found by:** seed 6600292 of `TestStreamSeeds`, and examined by a model. v0.6 has the same line.
- **How it showed:** The checker reported R4: a head stored a part again although it could find the first record. Readers drop such a copy, so it cost only space.
- **Cause:** A restarted writer marks its spool's parts as retries. This one waited for an unavailable chain, without an attempt, until a newer map rerouted it. Rerouting replaced that mark with the outcome of its own attempts, so the head made no lookup.
- **Wrong guess:** The head's new table of first attempts.
- **Fix:** Rerouting can set the mark, and never clears it. No other code assigns it.
- **Test:** `TestReroutedPartOfAnEarlierProcessRemainsARetry`. On the commit that showed it, the seed passes with the fix.
