# migrate-5: a waiver covered a later loss in the same pack

- **Found by:** a model acting as a tester.
- **How it showed:** A pack's first block was lost everywhere, and waived. Later the block with an object's record was lost everywhere too. With no further declaration, `get` answered `not_found`, and a `put` of other bytes succeeded.
- **Cause:** A waiver names a log range, here the whole pack. Repair adds blocks to the pack's lost ones by itself, and lookups skipped the runs in all of them.
- **Fix:** Before it adds any, a server records the lost blocks of a waived pack and the map's version in its `salvage` file. Runs in other blocks answer `data_lost` until `--waive-proof` is repeated, which raises the map's `waiver_version`.
- **Test:** `TestWaiverDoesNotCoverALaterLoss`, `TestRepeatedWaiverRecordsItsMapVersion`, and the fixture `loss/format-5.zip`. In the tester's script both commands now exit with 14.
- **Cost:** An optional field in the map, and one in `salvage`. Each waiver of ranges commits a map. It must be repeated if a server confirms further lost blocks only afterwards, or if an earlier release drops `waiver_version`.
- **Failed attempts:** None.

## A server without the record

- **How it showed:** A server that joined after the later loss, or had lost its disks or its `salvage` files, applied the waiver to all lost blocks. The object was `not_found` again.
- **Cause:** The record was local.
- **Fix:** A `DamageReport` has the server's scopes. A server without a record of its own takes the union of its peers' ones, before it confirms any block or applies the waiver. It records none of its own until its peers have reported.
- **Test:** `TestWaiverDoesNotCoverALaterLossOnANewServer` and `TestWaiverDoesNotCoverALaterLossWithoutTheSalvageFiles` fail without it. `TestRepeatedWaiverAppliesOnNewServers` covers the opposite case.
  In one run each with real processes, `get` exited with 3 after a server was emptied, and with the fix with 14.
- **Cost:** An optional field in the report. A change of a peer's scopes starts one more salvage.

## No server had the record

- **How it showed:** After the loss of every `salvage` file, the old waiver covered the later loss again.
- **Cause:** What a waiver covered was local state that could vanish.
- **Fix:** [A waiver is a projection field with a digest](../waivers.md) of the names and keys that were still known. A name with a catalog row is never absent, and a catalog that has lost
  rows has another digest. That replaced the scopes and `waiver_version` of the fixes above. `status` raises an alarm for a waiver that no server applies any more.
- **Test:** `TestWaiverDoesNotCoverALaterLossWithoutAnySalvageFile`, `TestR8LaterLossCancelsTheWaiverOfAPartialPack`.
- **Cost:** A waiver of an earlier release must be repeated.
