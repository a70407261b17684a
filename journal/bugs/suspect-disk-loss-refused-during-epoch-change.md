# A guard refused safe changes during an epoch change

- **Found by:** the CI, where `TestArchiveDiskIsReplaced` failed once, and then a model that reproduced it in about 1% of the calls during epoch changes.
- **How it showed:** `declare-lost disk` and `declare-lost server` said "may hold the last copy", and advised `--accept-data-loss`. A repetition succeeded.
- **Cause:** One snapshot decided. A copy counts only if its server reports it in the latest epoch, and that epoch is confirmed. Neither holds for a moment of each change.
- **Fix:** `Session.Apply` retakes the snapshot after any refusal while a chain is unsettled, for the failure timeout plus 2 s. A refusal after that says so. Waiting before every plan was rejected: among hundreds of chains one is often changing.
- **Cost:** A true refusal takes 5 s while any chain stays unsettled.
- **Tests:** `TestGuardRetakesItsSnapshotDuringAnEpochChange`, `TestUnsettledChainIsFound`. The CI's test is unchanged. That this race was its cause is inferred from the message.
