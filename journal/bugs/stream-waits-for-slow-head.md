# A stream waited for a slow head

- **Found by:** a model that measured a follower's lag beside v0.6. No release had this bug.
- **How it showed:** With `streams.sh slow-head`, a frame waited 4.3 s, against 0.44 s in v0.6.
- **Cause:** The client's budget deleted the rule that left a slow chain. Such a head answers its probes within the silence timeout, and reports no stall.
- **Fix:** A client with a stream [suspects a head whose answers are slow](../follower-lag.md#a-stream-behind-a-slow-head).
- **Test:** `TestStreamLeavesASlowHeadThatAnswersItsProbes`, `TestStreamStaysWhileEveryHeadIsSlow`.
- **Cost:** A stream that has left a chain returns up to 2 s later.
