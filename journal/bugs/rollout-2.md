# rollout-2: a second `drain` counted the retiring server of a drained host

- **Found by:** a model acting as a tester.
- **How it showed:** With both drained hosts stopped, the chain was read-only.
- **Cause:** The map cannot record that a retiring server is drained.
- **Fix:** No `drain` counts the copy of a retiring server.
- **Test:** The case "drain beside retiring server" in internal/ops/admin.
- **Cost:** Another server of that chain can be drained only once the replacement is complete.
- **Failed attempts:** None.
