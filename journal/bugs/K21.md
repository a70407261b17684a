# K21: revoking 100,000 tokens took 53 s

- **Found by:** the developers, once, without an explanation.
- **How it showed:** With one of four servers paused, the command took 39.6 s (a spare) and 40.4 s (a member), and 2.2 s with none. Whether the original run had a silent server is unknown.
- **Cause:** The command commits 10,000 IDs at a time. Each of those changes sampled the map and asked every server for its status, and so waited for the silent one again.
- **Fix:** Later changes start from the previous snapshot, and ask only the servers that answered for it. A client sends a change first to the server that committed its last one. The same runs then took 7.9, 10.2 and 2.3 s, once each.
- **Test:** `TestRevocationWaitsForASilentServerOnlyOnce`. The client's choice of a server has no test.
- **Cost:** None.
- **Failed attempts:** None.
