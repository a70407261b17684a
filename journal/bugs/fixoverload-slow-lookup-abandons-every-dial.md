# A slow name server hid a paused head from a new client (lookup-1)

- **Found by:** a model acting as a tester. It was a regression of [the budget](../client-budget.md).
- **How it showed:** With lookups of 5 s and one paused head, a new client's first append took 20 to 26 s, against 16 s in v0.6.
- **Cause:** The client's first estimate of the latency was half of its discovery, lookup included. It then needed 6 s to suspect a head, and the handshake's timeout ended each suspicion before that.
- **Fix:** The estimate excludes the lookup. The search's lookups then overlap the head's, and the script's appends take 11.2 s.
- **Test:** `TestSlowLookupDoesNotHideAPausedHeadFromANewClient`.
- **Cost:** During a slow lookup for a healthy head, a new client dials another chain every 1.2 to 2 s.
