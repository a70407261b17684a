# guard-3: a destroyed chain blocked `add-chain`

- **Found by:** a model acting as a tester.
- **How it showed:** After `rebuild-registry --lost` of a whole chain, an added chain never got its first epoch.
- **Cause:** It waited for every older chain to commit an epoch that refuses listings without it. The destroyed chain has no epoch and no running server.
- **Fix:** It skips the older chains that have no epoch, if at least one other has committed such an epoch. A listing either includes that chain, which refuses it, or omits it, and was then refused before that chain could start. The first epoch of a reinstalled chain knows the rebuilt map.
- **Test:** `TestR8AddedChainNeedsOnlyTheOlderChainsThatHaveAnEpoch`, and `TestR8AddedChainWaitsWhileNoOlderChainHasAnEpoch` for the condition. The tester's script, which is not in the repository, passed.
- **Cost:** None. If every chain is destroyed, one must be reinstalled before another is added.
- **Failed attempts:** None.
