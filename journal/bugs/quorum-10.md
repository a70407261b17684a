# quorum-10: the declared losses of a destroyed chain applied to its new epochs

- **Found by:** a model that read the code.
- **How it showed:** After `rebuild-registry --lost` for a whole chain, the map kept its `lost_ranges` and `waived_epochs`. By the code, repair would skip those
  ranges of the new logs, and a later loss would read as absent without a new waiver. No wrong answer was reproduced.
- **Cause:** Both name an epoch only by its number, which the reinstalled chain uses again.
- **Fix:** The rebuild removes those beyond each chain's restored history, and says so.
- **Test:** `TestRebuildDropsOnlyTheDeclaredLossesOfADestroyedChain`.
- **Cost:** If the original servers return after all, their losses must be declared again. A map from an earlier rebuild is not corrected.
- **Failed attempts:** None.
