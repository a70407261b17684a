# upgrade-6: a restarted server accepted a revoked token for up to 12 s

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** A drained server that restarted while its peers were down served reads for about 10 s with a token that was revoked during its downtime.
- **Cause:** It served with its stored map, and its first poll of the registry came after 6 to 12 s. Only a peer's heartbeat or its own proposal fetched the map earlier.
- **Fix:** 3 s after the start, a server reads the registry's map, unless it is active and has heard from a peer. That exception keeps [a fleet's restart](../registry-restart.md) cheap.
  The stored map still applies during those 3 s, which is within the 5 s that a revocation may take.
- **Test:** `TestRestartedServerLearnsARevocationWithoutItsPeers`.
- **Cost:** One more registry call for such a start.
- **Failed attempts:** None. The new task changed the simulation's schedules, which exposed [K14](K14.md).
