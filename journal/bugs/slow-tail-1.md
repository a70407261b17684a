# slow-tail-1: a stream's frame waited twice as long behind a slow tail as with v0.6

- **Found by:** a model, with the case `slow-tail` of `benchmarks/streams.sh`.
- **How it showed:** The longest frame took 0.8 to 1.1 s, against 0.45 s.
- **Cause:** The client's budget deleted the late moves, and only a slow head got a replacement. A chain with a slow tail commits every 0.28 s, and each receipt ended its suspicion and its avoidance.
  A part's hedge also waited for a whole transfer after the suspicion, however long the part had waited before.
- **Fix:** A stream's client takes a chain with an overdue queue for slow, which lasts 2 s whatever its receipts. At a slow chain, the wait so far counts toward the hedge.
- **Test:** `TestStreamStaysAwayFromAChainWhoseQueueIsOverdue`. At 38 frames a second on 6 cores, the longest frame took 0.53 to 0.57 s before, 0.29 to 0.49 s after, and 0.29 to 0.43 s with v0.6.
  At 150 a second on a 32-core machine with a busy host, it took 1.12 and 0.61 s before, and 0.49 and 0.63 s after. In a first round neither build could store that rate.
- **Failed attempt:** The first half of the fix alone left 0.51 to 0.56 s.
- **Cost:** A stream may store a part twice up to 0.17 s sooner, and stays away from a chain for 2 s after one long sync.
