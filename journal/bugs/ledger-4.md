# ledger-4: a head without the registry blocked its chain's handover

- **Found by:** a model acting as a tester. A chain of weight 0 still stored new keys after 40 s.
- **Cause:** Only the head surveyed recipients, raised the map's format and published grants. It stayed the head, since its epoch worked. Automatic replacement, the removal of a replaced server and the chain's published use depended on the head in the same way.
- **Fix:** Every member takes these steps, each 3 s after its predecessor would. A compare-and-swap decides between them.
- **Test:** `TestHeadWithoutTheRegistryBlocksNoHandover` and `TestHeadWithoutTheRegistryBlocksNoReplacement`. In the script, chain 0 stored 0 of 20 new keys.
- **Cost:** A chain that finds no recipient surveys the others from every member instead of one. Without its head, each step of a handover takes 3 s longer.
