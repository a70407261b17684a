# A chain without a route to the registry was called healthy

- **Found by:** a model that tested the fixes of `status`.
- **How it showed:** One chain's servers were cut off from the registry. `status` said `healthy` in half of the calls, no alert matched, and one crash stopped the chain.
  With one server cut off, a fifth of the calls said `degraded` for every chain, which the fix for an empty registry had caused.
- **Cause:** `status` applied the first server's view of the registry to all chains, and the alert took the best of all servers.
- **Fix:** Each server reports whether its last two requests failed. `status` names it, and two such servers make their chain `degraded`. Of three views of the nodes it takes the one that reaches most. `RegistryUnreachable` alerts for a single server.
- **Remains:** If all three reporters are cut off, `status` still says that no quorum is known. A server's report lags by up to about 20 s.
- **Tests:** `TestChainWhoseServersLackTheRegistryIsNotHealthy`, `TestStatusPrefersAReporterThatReachesTheRegistry`, and the alert rules' own test.
