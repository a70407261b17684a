# A new client searched unreachable chains until its timeout

- **Found by:** a model acting as a tester. a0edea1d had doubled the wait.
- **How it showed:** A client that reached only 4 of 20 chains, among them its endpoint's, waited up to 18 s.
- **Cause:** The search followed the ranking at 2 s per unreachable chain.
- **Fix:** After a silent chain, it tries those whose epoch the client knows. The appends take up to 2.7 s.
- **Test:** `TestNewClientThatReachesOnlyItsEndpointsChainFindsIt`.
- **Cost:** None measured.
