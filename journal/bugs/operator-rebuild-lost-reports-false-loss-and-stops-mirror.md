# An abandoned one-member epoch stopped the mirror

- **Found by:** a model, acting as a tester.
- **How it showed:** A lone survivor formed an epoch, and was then lost with the registry. After `rebuild-registry --lost`, every receipt read back, but `status` reported `data lost` and the agent stopped for good.
- **Cause:** The rebuild reused that epoch's number, and every contradicted projection counted as a rollback.
- **Fix:** A read-only epoch is no evidence (R34). The restores and `mirror read` follow the branch with writable epochs.
- **Test:** `TestR34AbandonedReadOnlyBranchIsNoRollback`.
- **Cost:** A running agent starts a new session, and so lists the store again.
