# The slow link's test stalled its own link

- **Found by:** CI, once: `get_sent_per_byte` was 1.089 in `slow-link 8mbit-100ms`, against at most 1.05. That is four pieces of 128 KiB.
- **Cause, inferred for that run:** The test's process forwards the link's bytes, and also ran six other scenarios, one with 1,000 clients. On 2 cores, a trace showed the link's timers up to 671 ms late. After 500 ms without data, a reader asks a second member, as it must if the first is paused. With five clusters on one core, a trace showed those hedges, each at 500 ms without a byte.
- **Not the cause:** On 4 cores the old test passed 5 times of 5. With four clusters on each core, 47 of 48 runs stayed below 1.01, and one had 1.045.
- **Fix:** `TestSlowLinkAtALimit` runs alone, with the same link, content and limits.
- **Rejected:** A longer delay before the hedge to an unmeasured member. It would lengthen every read that meets a paused one.
