# downgrade-1: the registry refused its own data after a downgrade to v0.5

- **Found by:** a model acting as a tester.
- **How it showed:** After an upgrade, a downgrade to v0.5 and an upgrade of the stopped cluster, every node waited for a rebuild.
- **Cause:** A node of v0.5 that rejoins deletes etcd's directory, with the stamp's record, and leaves the stamp. A stamp without a record counted as a restored backup of v0.5.
- **Fix:** The stamp's name has the log index too. Data without a record is accepted if its log reaches that index. A backup from before the upgrade ends below it, and is still refused.
- **Test:** `TestDataWithoutARecordPassesOnlyIfItsLogReachesTheStamp`. In the script `operate_registry_refuses_own_data_after_downgrade`, an append succeeded after 1 s.
- **Cost:** A backup that v0.5 wrote after the downgrade is no longer detected, like one that replaces the whole directory. v0.6 reads the new names.
  Its own stamps have no index, so after a downgrade from v0.6 they must be deleted by hand.
- **Rejected, not built:** Comparing modification times, which a plain `cp` of a backup renews.
