# A chain that served nothing raised no critical alert

- **Found by:** a model that ran the alerts in Prometheus.
- **How it showed:** Two servers were down, and the third could not reach the registry. It kept exporting `chainstore_serving 1` with three members.
- **Cause:** A server seals itself only after it has read the registry.
- **Fix:** The metric is 0 while another member of the server's epoch is silent. That also keeps a former member that is cut off from hiding the current epoch's alerts.
- **Test:** `TestStatusAndMetricsShowTheQuotaAndTheQuorum`.
