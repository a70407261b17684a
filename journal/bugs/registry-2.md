# registry-2: `--format-only` refused a disk that was declared lost

- **Found by:** a model acting as a tester, as a lead. A model acting as a fixer reproduced it.
- **How it showed:** After `declare-lost disk --wait 0s` and an immediate stop of the server, the format asked for that declaration.
- **Cause:** It read losses only from the identity files, which the server updates after it has received the map.
- **Fix:** If a disk is missing, the format also reads the registry's map.
- **Test:** `TestFormatAcceptsALossThatTheServerHasNotStored` in test/admin.
- **Cost:** Such a format waits up to 2 s more for a registry that is down.
- **Failed attempts:** None.
