# backlog-1: a backlog of 20,000 clients collapses on shared cores (open on 4 slow cores)

- **Found by:** `chainstore scenario duplicates backlog` at 25c85664. The clients and the servers share one machine, and 180,000 appends are sent at once. It was a regression of e7f18fa0.
- **How it showed:** On 8 cores, two thirds of the appends failed, and up to 21% were stored twice.
- **Cause:** Each late append woke, probed, and connected to further heads, which made the others later.
- **Fix:** [Waiting calls sleep, and dials share a budget](../client-budget.md). On 8 cores the backlog takes 3 to 4 s, and no append fails.
- **Test:** `TestWaitingCallsSleepThroughAnOutage`, `TestLateReceiptsStopProbesAndDials`, `TestStarvedClientDelaysItsSearchForALimitedTime`, and the scenario.
- **Second fix:** On 4 cores it still took 20 s or collapsed. A head now [reads small writes in turns](../keyed-backlog.md#the-pacers-other-effects), and its notices keep the waiting clients from suspecting it. With the client's changes of that entry,
  the backlog took 8 to 11 s on 4 cores in three runs, with at most 0.03% of copies. The test is `TestBusyServerDefersSmallWritesButNoHeartbeat`. Which change gains how much was not measured there.
- **What remains:** On 4 cores of a slower, shared machine, a later build took 18.2 s, with no failure, 0.5% of copies and 3 epoch changes.
