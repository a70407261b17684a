# quorum-4: the end of a long registry outage retired a healthy server

- **Found by:** a model acting as a tester.
- **How it showed:** A server that was down for seconds could not rejoin during the outage. A spare replaced it when the registry returned.
- **Cause:** All time outside the epoch counted toward the spare delay.
- **Fix:** A proposal that cannot read or write the registry restarts the delay of the servers that it would admit.
- **Test:** `TestRegistryOutageReplacesNoRunningServer`.
- **Cost:** None.
- **Failed attempts:** None.
