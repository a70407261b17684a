# review-1: a forked cluster map dropped an added chain, and its servers installed no later map

- **Found by:** a model that read the code.
- **How it showed:** In scripts on simulated servers, and with processes as [quorum-1](quorum-1.md). After `add-chain` and a rollback, the registry committed as many other changes or more. It never regained the chain. A longer branch that servers restored also dropped a chain of the shorter one.
- **Cause:** A server ignores a map with fewer chains than its own, and a merge of two branches kept only the revocations.
- **Fix:** The merge also keeps the further chains, as added by the merged version, so older chains refuse listings that omit them. Nothing merges two chains with one ID, or a server that the branches put in different chains. Both need a rollback together with old or replaced servers.
- **Test:** `TestR16ForkedMapKeepsAnAddedChain` and `TestR16RestoredMapKeepsAChainOfTheShorterBranch`.
- **Cost:** None.
- **Failed attempts:** Rejected on paper: installing the map with fewer chains would hide the receipts of the added one.
