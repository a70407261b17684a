# The registry's certificates expired without an alert

- **Found by:** a model that tested the operator's tools.
- **How it showed:** Open connections outlasted the expiry, so nothing changed until a rolling restart stopped the chain. `status` then advised starting nodes that were running.
- **Cause:** Only a server's own certificate had a metric, and registry nodes have no metrics.
- **Fix:** A listing of the nodes makes a new handshake with each, which also shows a renewal. `status` prints a refused certificate with its remedy. The servers of chain 0 export each node's expiry and state.
  All servers doing so would cost the registry 200 handshakes a second with 1,000 servers and a scrape every 15 s. If chain 0 is down, a critical alert fires already.
- **Tests:** `TestExpiryOfARegistryCertificateIsReported`, and the alert rules' own test.
