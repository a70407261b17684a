# A dropped connection for lookups was never replaced

- **Found by:** a model that tested the core behind a firewall that lost its state.
- **How it showed:** A head without a complete index asked its peers over dead connections. Repeated keys failed with "absence is unprovable", although heartbeats and new connections worked.
- **Cause:** `queryServers` starts its calls itself, and omitted the disconnection that `Call` makes after a timeout. The other such callers make it, or use the heartbeats' connection.
- **Fix:** A lookup that times out closes each peer's connection that has been silent for that long.
- **Test:** `TestLookupThatTimesOutReplacesASilentConnection`.
