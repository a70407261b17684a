# salvage-4: `declare-lost disk --wait` returned before the server knew of the loss

- **Found by:** a model acting as a tester.
- **How it showed:** The disk's content was already repaired. The server was stopped at once, and `--format-only` refused.
- **Cause:** For a chain's server, the command waited only for a complete copy.
- **Fix:** It also waits until the server's status omits the disk, as for a spare. The status lists it until the identities are written.
- **Test:** `TestLossOfARepairedDiskWaitsForItsServer` in internal/ops/admin, and `TestLostDiskIsListedUntilTheIdentitiesAreWritten` in internal/storage. The tester's script had 0 refusals in 24 replacements.
- **Cost:** None.
- **Failed attempts:** The wait alone left 1 refusal in 6.
