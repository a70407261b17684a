# keys-5: an append did not fail over to a chain that its map lacked

- **Found by:** a model acting as a tester, as a lead from reading the code. It was reproduced against mock servers only.
- **Cause:** An append ranked the chains once. If all of them failed, it waited until its timeout, although the client had meanwhile learned of an added chain. Only `no_space` made it rank again.
- **Fix:** An append that is not pinned, is 1 s old and makes no progress ranks the chains again if a newer map has another one. Its later attempts are marked as retries if an earlier one may have been stored.
- **Test:** `TestAppendFailsOverToAChainThatItsMapLacked`, `TestReroutedAppendRemainsARetry` and `TestPinnedAppendIgnoresAnAddedChain`.
- **Cost:** As after any failover, the first chain may hold a copy without a receipt.
