# outage-1: a client finds the few chains that return slowly (open)

- **Found by:** a model that tested the search of [fleet-restart.md](../fleet-restart.md), and let one of 20 chains return after an outage of all.
- **How it shows:** Appends took 28 s to find it. The search is now faster, and the mock takes under 9 s. That time grows with the number of chains.
- **Why it stays:** A search of all chains at once kept a restarted fleet down. P5 is not affected, since the failures have not ended.
