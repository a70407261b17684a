# review-3: `declare-lost disk` refused a spare's disk

- **Found by:** a model that read the code.
- **How it showed:** A spare with a missing disk cannot join a chain, and `--format-only` recommends this command. It failed because the spare is in no chain.
- **Cause:** The command and the server looked for lost disks only in chains.
- **Fix:** Both also cover spares. `--wait` lasts until the spare has abandoned the disk. A spare of an earlier release ignores the declaration until it is upgraded.
- **Test:** `TestDiskOfASpareIsDeclaredLost` in test/admin.
- **Cost:** None.
- **Failed attempts:** None.
