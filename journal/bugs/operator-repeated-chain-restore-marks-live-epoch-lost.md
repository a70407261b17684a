# A repeated restore gave the live epoch a gap

- **Found by:** a model, acting as a tester.
- **How it showed:** `mirror restore --chain N HOSTS` was repeated while the new servers were paused. Their epoch got a permanent gap, and listings needed another waiver.
- **Cause:** The repetition was treated like a command without hosts, for which silence means that the chain's servers are destroyed.
- **Fix:** A command that names the chain's own servers only extends the existing gap.
- **Test:** `TestRepeatedRestoreOfAChainLeavesTheEpochOfItsSilentServers`.
- **Cost:** None.
