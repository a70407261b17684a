# An overload of reads starved the pacer of writes

- **Found by:** a model, which reran `limits_read_overload_stops_appends` after [small writes had got a pacer](../keyed-backlog.md). It was never released.
- **How it showed:** Beside reads at twice the capacity, the appends' p99 was 14 s instead of under 0.5 s.
- **Cause:** Both pacers measured their rounds with one eventfd. Go's read lock of a file is unfair, and the pacer of reads took it again at once.
- **Fix:** Each concurrent waiter has its own eventfd. That left a p99 of 463 and 672 ms, since every 16th write still waited for a round that the reads had made long. So 500 turns a second now pass without one.
  The runs on separate machines lack that rule.
- **Test:** `TestRepeatedWaitForPollStarvesNoOtherWaiter`, `TestBusyServerDefersSmallWritesButNoHeartbeat`, and the script.
- **Cost:** One descriptor.
