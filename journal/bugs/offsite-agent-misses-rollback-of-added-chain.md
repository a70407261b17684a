# The agent missed a rollback that removed a chain

- **Found by:** a model, acting as a tester.
- **How it showed:** After a rollback to before an `add-chain`, and a rebuild that raised the map's version, `mirror wait` confirmed blobs without end. `status` showed no lag.
- **Cause:** The agent rejected the map with fewer chains as an outage, before it compared any epoch, and kept repeating its last coverage. It never compared maps.
- **Fix:** Epochs are compared whatever the map. A map that does not contain the session's or the store's is confirmed against the registry, and then means that the cluster is behind. A failed poll withdraws the coverage (R34).
- **Test:** `TestPollDetectsARollbackOfTheMap`, `TestPollDetectsARollback`.
- **Cost:** A chain whose servers lack the latest map for three polls is not mirrored until they get it.
