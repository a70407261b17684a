# guard-2: the former slots of a reinstalled chain stayed unavailable

- **Found by:** a model acting as a tester.
- **How it showed:** A chain handed its slots over, and was destroyed, left out of a rebuild, and reinstalled. Every `put`, `get` and keyed append of those slots got `unavailable`, although all chains were healthy.
- **Cause:** The owner needs a proof from the earlier owner, which answers only if its history contains the handover's epoch. The same follows a rebuild that loses only that epoch.
- **Fix:** The rebuild gives such a handover an optional `fallback_epoch`, the chain's next one. Once the chain serves, its head makes that the handover's epoch. The chain then answers from whatever logs it still has. Nothing reads as absent before the reinstallation, and the original servers can still return.
- **Test:** `TestReinstalledChainAnswersForTheSlotsThatItHandedOver` and `TestApplyFallbackEpochs`. The tester's script, which is not in the repository, passed. A rebuild that loses only the handover's epoch was not run with processes.
- **Cost:** One optional field in the map. The rebuild already requires this release on every server.
- **Failed attempts:** None.
