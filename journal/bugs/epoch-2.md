# epoch-2: Link tests timed out on slow links, and one crash left the chain read-only

Found by a model acting as a tester, as a regression of the fix for [record-12](record-12.md), with TLS and a round trip of 0.6 s.

**Cause.** The handshakes and slow start of a test exceeded its fixed timeout of 3 s, so no pair of servers counted as linked.

**Fix.** The timeout is 1 s plus six round trips of the last heartbeat, and at least 3 s.

**Test.** `TestP5SlowLinksPassTheirTests`. The script's append succeeded 5.0 s after the crash.

**Cost.** Above a round trip of 0.33 s, a faulty link is found later, after at most 7 s.

**Second fix.** A link with fast heartbeats that needed over 3 s for 32 KiB counted as failed during most of each test. The timeout is now
at least 1.5 times the duration of the last passed test, up to 15 s (`TestLinkWhoseTestsPassSlowlyStaysLinked`; not run on a real link).

**Third fix.** Above a round trip of 0.67 s, a reply had expired before the next arrived, and the first heartbeat after a silence could not
finish its handshakes in 2 s. A reply now lasts one round trip longer, and that heartbeat gets four round trips, or 4 s if the peer has never
answered. `TestP5ChainWithLongRoundTripsSurvivesACrash` has 0.9 s, on the simulated network only.

**Remainder.** From 1 s on, heartbeats, read confirmations and the holdings of a fill all time out. Scaling them would exceed the budget of P5,
since an epoch change and the next append take about ten round trips. That was not tried.
`epoch_long_round_trips_stop_appends.py` shows it with real processes: at 1.2 s the chain becomes read-only without a crash.

**Rejected, not tried.** A fallback to a pair that only exchanges heartbeats. If that pair cannot replicate, the commit timeout would replace
its epoch every 10 s, as in record-12.
