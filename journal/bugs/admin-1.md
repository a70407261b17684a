# admin-1: one destroyed chain blocked `rebuild-registry`

- **Found by:** a model acting as a tester.
- **How it showed:** No combination of `--lost` and reinstalled servers was accepted, so the intact chains stayed down.
- **Cause:** A map cannot have a chain whose servers are all lost, and a reinstalled server without a map accepts no token.
- **Fix:** If `--lost` names a whole chain, `--accept-data-loss` leaves that chain out. Its servers stay in the map, so that they can be reinstalled. The refusal for an absent disk no longer advises `--format-empty`, which skips the last-copy check.
- **Test:** `TestRebuildLeavesOutADestroyedChain`.
- **Cost:** The reinstalled chain starts at epoch 1, so clients and gateways that cached its old epochs need a restart.
- **Failed attempts:** None.
