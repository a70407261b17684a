# A cut link made every client dial dozens of times

- **Found by:** a model acting as a tester.
- **How it showed:** After a cut of 10 s, each client had dialed 35 times and opened 13 connections. On 103 machines, up to 124,000 appends failed.
- **Cause:** Each late append probed, searched, polled and reconnected by itself. A client could not tell its own lost link from 20 failed chains.
- **Fix:** [One budget per client](../client-budget.md), and one task per chain that watches for all calls.
- **Test:** `TestCutOffClientDialsRarelyAndKeepsItsConnections`, `TestWaitingCallsSleepThroughAnOutage`.
- **Cost:** See the design.
