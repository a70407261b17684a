# salvage-3: a forked map with a higher version hid an added chain

- **Found by:** a model acting as a tester.
- **How it showed:** After a rollback across `add-chain`, two map changes and a registry outage, `files` listed 11 of 20 files and `cat` printed nothing, both with exit code 0. `rebuild-registry` refused.
- **Cause:** Listings, the check of a file's chain and the rebuild assumed that a higher map version has every chain of a lower one.
- **Fix:** A listing names the `chains_version` of the client's map, which servers of every release compare correctly. A read of such a chain is `unavailable`, not `invalid_argument`. A merge never lowers `chains_version`, and the rebuild merges the chains of a lower branch. In the script, those commands exited with 11, and the rebuild succeeded.
- **Test:** `TestReadsWaitWhileAHigherMapVersionLacksAChain`, `TestR16ForkedMapNeverLowersTheChainsVersion` and `TestRebuildKeepsAChainThatTheHighestMapVersionLacks`.
- **Cost:** Such a client lists nothing until the registry has merged the branches. The fix needs an upgraded client.
- **Failed attempts:** None.
