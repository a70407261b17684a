# outage-1: a client finds the few chains that return slowly (open)

- **Found by:** a model that tested the search of [fleet-restart.md](../fleet-restart.md), and let one of 20 chains return after an outage of all.
- **How it shows:** Appends took 28 s to find it. The search is now faster, and the mock takes under 9 s. That time grows with the number of chains.
- **Silent chains:** A second tester paused 14 of 20 chains, and 9% of the writers never found another. Each timeout of 5 s started the search at the first rank again, so it never passed the seventh.
  It now continues where it ended, with as many probes at a time as before. `TestAppendFindsTheOnlyChainThatIsNotPaused` takes 1.5 s per silent chain. A chain that returns just after its probe waits for the next pass.
  Letting the search keep growing was rejected: a fleet would have a handshake pending at every chain when it returns.
- **Why it stays:** A search of all chains at once kept a restarted fleet down. P5 is not affected, since the failures have not ended.
