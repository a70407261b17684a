# migrate-1: a registry node whose directory was deleted neither rejoined nor exited

- **Found by:** a model acting as a tester.
- **How it showed:** After `rm -r` of a running node's directory, the node removed its member. The registry kept 2 voters until a restart of that process.
- **Cause:** Only the start of the process created the directory. `replaceMember` retried its sync without end.
- **Fix:** `replaceMember` creates, locks and claims the directory again.
- **Test:** `TestRunningNodeReplacesADeletedDirectory` in test/registry. It fails without the fix.
- **Cost:** None. etcd itself ends the process if its purge of old files, every 30 s, finds the directory missing first. The service then restarts.
- **Failed attempts:** None.
