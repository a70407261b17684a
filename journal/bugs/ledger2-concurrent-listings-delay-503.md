# Waiting listings extended every deadline on their connection

- **Found by:** a model acting as a tester.
- **How it showed:** During an outage, 30 concurrent HTTP listings got their 503 after up to 84 s instead of 30 s.
- **Cause:** The server read and refused one listing at a time, and sent notices meanwhile. The client counted those, and the answers to its probes, as progress.
- **Fix:** Once a connection has refused a call as unavailable, a wait on it counts only until its last reply or moved byte (`measureUsefulTime`).
- **Test:** `TestRefusalsOfOtherCallsExtendNoDeadline`.
- **Cost:** A request that a server holds for longer than the timeout now fails if that server refuses other requests meanwhile, and serves none.
