# seal-2: at a round trip of 1.2 s, a restarted member removed both others (partly open)

- **Found by:** a model acting as a tester, as a remainder of [epoch-2](epoch-2.md).
- **How it showed:** About 3 s after its restart, the server formed a read-only epoch alone, with a provisional seal. Appends waited up to 17.4 s.
- **Cause:** A lone server outside the epoch proposed after 3 s. Its first heartbeat times out after 1 s, and the second needs at least two round trips.
- **Fix:** It waits 3 s longer while a member has neither answered it nor refused its connection.
- **Test:** `TestRestartedServerAwaitsItsFirstHeartbeats`. In 3 runs of the tester's script, both healthy members stayed.
- **Cost:** A restarted server whose peers are silent serves reads up to 3 s later.
- **Failed attempt:** Waiting only for the result of the first heartbeat changed nothing, because of that timeout.
- **Still open:** Epoch changes on such links delay appends. The longest waits of those runs were 13.7, 14.0 and 15.1 s.
  The script is `seal_long_round_trips_delay_appends`.
