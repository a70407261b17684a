# migrate-5: a waiver covered a later loss in the same pack

- **Found by:** a model acting as a tester.
- **How it showed:** A pack's first block was lost everywhere, and waived. Later the block with an object's record was lost everywhere too. With no further declaration, `get` answered `not_found`, and a `put` of other bytes succeeded.
- **Cause:** A waiver names a log range, here the whole pack. Repair adds blocks to the pack's lost ones by itself, and lookups skipped the runs in all of them.
- **Fix:** Before it adds any, a server records the lost blocks of a waived pack and the map's version in its `salvage` file. Runs in other blocks answer `data_lost` until `--waive-proof` is repeated, which raises the map's `waiver_version`.
- **Test:** `TestWaiverDoesNotCoverALaterLoss`, `TestRepeatedWaiverRecordsItsMapVersion`, and the fixture `loss/format-5.zip`. In the tester's script both commands now exit with 14.
- **Cost:** An optional field in the map, and one in `salvage`. Each waiver of ranges commits a map. It must be repeated if a server confirms further lost blocks only afterwards, or if an earlier release drops `waiver_version`.
- **Remainder:** The record is local. A server that joins after the later loss applies the waiver to all lost blocks: see `TestWaiverDoesNotCoverALaterLossOnANewServer` with `-open-bugs`.
  From the code, so does one that has lost its `salvage` files, or that confirmed the loss under an earlier release. `status` says `healthy` after the later loss, and only `verify` names it.
- **Failed attempts:** None. A complete fix needs the blocks in the map, but servers confirm them only after the declaration. That was not tried.
