# Requests that waited for silent chains delayed the fail-over of working ones

- **Found by:** a model acting as a tester.
- **How it showed:** With keyed appends waiting for 14 silent chains of 20, a client needed 14 to 28 s to find the next head of another chain. v0.6 needed 2.9 s.
- **Cause:** The budget admits dials in the order in which their pollers began to wait, so a new poller waited for a turn of each one that never succeeds.
- **Fix:** The first dial since a chain's last successful request precedes all others, and the newest such dial is first. The rate of dials is the same.
- **Test:** `TestSilentChainsDoNotDelayTheFailoverOfAnother`.
- **Cost:** None known. Each chain still gets its turn, since it has one urgent dial.
