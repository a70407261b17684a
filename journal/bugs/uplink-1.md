# uplink-1: a backlog on a saturated uplink left a paused chain late

- **Found by:** a model acting as a tester.
- **How it showed:** One Go client had 5,000 plain appends of 4 KiB behind an uplink of 40 Mbit/s, with two chains and TLS. One member paused for 5 s. No receipt then came for 2 to 5 s in 14 of 27 runs at 6353e1fc, and in 0 of 18 with v0.6. The cores were oversubscribed.
- **Cause:** A backlog fills its window, which is sized for a latency of 0.5 s. The client took that latency, which it had caused itself, for an overload of the servers.
  So each receipt of the healthy chain stopped all probes for another second, and the silence timeout was 1 s too. The 490 appends in flight at the paused chain waited until the queue was empty, and then for both delays.
- **Fix:** For those two rules, a small write's latency counts at most 16 times the longest gap between its chain's receipts (`placement.ReceiptGaps`). A client with few writes in flight, or with receipts in bursts, sees no change.
- **Test:** `TestDeepBacklogLeavesAPausedHeadPromptly`. With three clusters on one core, the tester's program had gaps of 0.1 to 3.3 s before, of which 5 of 9 exceeded 1 s. It had 0.04 to 0.25 s in 8 of 9 runs after, and once 1.6 s.
- **Cost:** A client with over 16 small writes in flight probes a quiet head sooner.
