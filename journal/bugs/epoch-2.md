# epoch-2: Link tests timed out on slow links, and one crash left the chain read-only

Found by a model acting as a tester, as a regression of the fix for [record-12](record-12.md), with TLS and a round trip of 0.6 s.

**Cause.** The handshakes and slow start of a test exceeded its fixed timeout of 3 s, so no pair of servers counted as linked.

**Fix.** The timeout is 1 s plus six round trips of the last heartbeat, and at least 3 s.

**Test.** `TestP5SlowLinksPassTheirTests`. The script's append succeeded 5.0 s after the crash.

**Cost.** Above a round trip of 0.33 s, a faulty link is found later, after at most 7 s.

**Second fix.** A link with fast heartbeats that needed over 3 s for 32 KiB counted as failed during most of each test. The timeout is now
at least 1.5 times the duration of the last passed test, up to 15 s (`TestLinkWhoseTestsPassSlowlyStaysLinked`; not run on a real link).

**Third fix.** Above a round trip of 0.67 s, a reply had expired before the next arrived, and the first heartbeat after a silence could not
finish its handshakes in 2 s. A reply now lasts one round trip longer, and that heartbeat
got a longer timeout. `TestP5ChainWithLongRoundTripsSurvivesACrash` has 0.9 s, on the simulated network only.

**Fourth fix.** From 1 s on, heartbeats, read confirmations and fills all timed out. Calls to a peer now add the last heartbeat's round trip, up to 1.5 s,
to their timeouts. A silent peer gets 4 s for the handshakes, and then 2 s for the reply. `TestChainWithRoundTripsAboveTheAnswerTimeoutStaysWritable` has 1.4 s.
With real processes and TLS, an append succeeded 8.9 s after the head's crash at 1.2 s, and 11.2 s after it at 1.5 s, in one run each.
A heartbeat that a pause delayed also extends the timeouts, until the next one.

**Remainder.** From 2 s on, no heartbeat is answered in time. An epoch change and the next append take over seven round trips, so P5 could not hold there.
`epoch_long_round_trips_stop_appends.py` shows it at 2.4 s. At 1.2 and 1.5 s, `verify` ended with "incomplete": the client
waits 0.8 s for a status, which includes a confirmation.

**Rejected, not tried.** A fallback to a pair that only exchanges heartbeats. If that pair cannot replicate, the commit timeout would replace
its epoch every 10 s, as in record-12.
