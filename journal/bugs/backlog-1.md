# backlog-1: a backlog of 20,000 clients collapses on shared cores (open below 8 cores)

- **Found by:** `chainstore scenario duplicates backlog` at 25c85664. The clients and the servers share one machine, and 180,000 appends are sent at once. It was a regression of e7f18fa0.
- **How it showed:** On 8 cores, two thirds of the appends failed, and up to 21% were stored twice.
- **Cause:** Each late append woke, probed, and connected to further heads, which made the others later.
- **Fix:** [Waiting calls sleep, and dials share a budget](../client-budget.md). On 8 cores the backlog takes 3 to 4 s, and no append fails.
- **Test:** `TestWaitingCallsSleepThroughAnOutage`, `TestLateReceiptsStopProbesAndDials`, `TestStarvedClientDelaysItsSearchForALimitedTime`, and the scenario.
- **What remains:** On 4 cores it took 20 s, and variants of the fix collapsed there.
