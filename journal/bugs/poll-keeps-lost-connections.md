# A poller kept its lost connections to all servers for 23 s

- **Found by:** a model, with seed 5200179 of `TestSeeds`.
- **How it showed:** A client that knew no epoch had a poll at each of its chain's servers when those lost power. Its first receipt came 15.03 s after the faults had ended.
- **Cause:** A poller replaced a silent connection only while some server's response proved the client's own link. No connection was left that could. The map's refresh tried only unreachable endpoints.
- **Fix:** A poller that knows no epoch, and has a connection to every server, replaces one at a time without that proof. The budget still paces its dials.
- **Test:** `TestPollReplacesItsConnectionsToAllServersAfterAPowerLoss`. With an epoch, the calls' own attempts find a lost connection.
- **Cost:** None known.
