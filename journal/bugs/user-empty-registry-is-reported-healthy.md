# An empty registry was called healthy

- **Found by:** a model that followed the manual as a user.
- **How it showed:** All registry nodes restarted with empty directories. `status` had no problem and no alert fired, but the next crash stopped the chain.
- **Cause:** The probes asked only whether etcd had a leader.
- **Fix:** Both probes read the key of the latest map. Without it `chainstore_registry_quorum` is 0, so the existing alert fires, and `status` names the cause and both remedies.
  While the registry can commit no epoch, for any reason, no chain is `healthy`. A single node that does not count had no alert either; it now has `RegistryNodeDown`.
- **Tests:** `TestEmptyRegistryIsNoQuorum`, `TestChainIsNotHealthyWithoutAUsableRegistry`. `TestProblemsComeFirstInLargeCluster` has no quorum, and so now expects 0 healthy chains instead of 231.
