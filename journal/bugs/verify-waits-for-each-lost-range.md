# `verify` waited 1.5 s for each lost range

- **Found by:** a model acting as a tester.
- **How it showed:** On a chain of 1.2 MB with many declared ranges, it took 302 s.
- **Cause:** Before it reports damage as unrepaired, a server waits for a link that may just have healed. It did so for each range.
- **Fix:** It waits once per verification. The response says so, and the client repeats that in `has_waited`. Each range still gets both attempts.
- **Test:** `TestVerificationWaitsForItsPeersOnce`. The tester's own case was not run again.
- **Cost:** A client of v0.6 drops the field, and waits as before.
