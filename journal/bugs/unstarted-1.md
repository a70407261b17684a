# unstarted-1: without the registry, an added chain that has not started blocks listings (open)

- **Found by:** a model acting as a tester.
- **How it showed:** The registry lost its quorum 0.2 s after `add-chain`. `cat`, `files` and the pinned appends that rank the new chain first failed until it returned.
- **Cause:** A listing needs an answer from every chain (R8). The older chains already refuse one that omits the new chain, and that cannot get its first epoch.
- **Attempt:** The only remaining source of a proof is the chain's own servers, so the plan was to list the chain as empty if all three say that they have never had an epoch or a seal.
  A rule script tested that premise first, and refuted it in both of its seeds. The three were cut off from the registry and from two spares, and an operator replaced two of them.
  The spares formed epoch 1 and gave a receipt, while all three still had no epoch. A client with the map of `add-chain` would have listed nothing, against P3. The older chains accept that map, because it has every chain.
- **Why it has no fix in this format:** A first epoch fences nobody. A rule that it must seal one of any three servers would repair the premise, but a proposer of v0.6 ignores it, so it needs a new format of the map.
  It would also not cover a server that has restarted, whose disk may be old, or one that was sealed for a commit without an answer ([record-11](record-11.md)).
- **Rejected, not built:** Starting the chain before the older ones know it. Its writes would have to wait instead, which a head of v0.6 does not do, and the same window would remain between the map and its first epoch.
- **Test:** `ledger2_unstarted_chain_blocks_reads_without_registry` is expected to fail.
