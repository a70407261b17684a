# peak-1: keyed appends at the peak break P5 after a cut (partly open)

- **Found by:** a model, in one run at full size at 0eab7197.
- **How it showed:** The backlog took 39 s, and 10,726 appends failed on the 26 load machines whose results remain.
- **Cause:** Waiting created probes, polls and new connections at the slowest head. Its readers kept its own batches from running, its lost receipts waited for TCP's backoff, and its clients had equal rates whatever their backlogs.
- **Fix:** One for each, in [keyed-backlog.md](../keyed-backlog.md).
- **Test:** `TestKeyedAppendsProbeASlowHeadRarely`, `TestCutDoesNotCountAsTheSilenceOfASlowHead`, `TestLongPinnedBacklogGetsMoreOfItsHeadThanShortOnes`, `TestBusyServerDefersSmallWritesButNoHeartbeat` and `TestOnlyAConnectionOfSmallWritesLimitsItsRetransmissionTimeout`.
- **Cost:** That entry lists them.
- **Still open:** At full size no request failed, but the backlog took 20 to 22 s. The last fix came later, and saved 3 s on two chains, where 16 to 19 s remain if the load is about 70% of a head's capacity.
