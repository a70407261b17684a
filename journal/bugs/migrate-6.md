# migrate-6: a pack with a declared loss ignored an intact block on a remounted disk

- **Found by:** a model acting as a tester.
- **How it showed:** A server without its archive disk copied a pack from peers that both had another block damaged. After the disk returned with that block intact, `get` stayed `unavailable`. A reinstall of the server then destroyed the block.
- **Cause:** The old pack was an unused file. Only a restore of the whole pack read it, and the declared loss kept that from completing.
- **Fix:** That of [trace-2](trace-2.md): a repair in place and a peer's fetch take valid blocks from unused files of the pack.
- **Test:** `TestUnusedFileRepairsAPackWithADeclaredLoss`. The tester's script reads the object, also without a waiver, with a small range and after the reinstall.
- **Cost:** None beyond trace-2.
- **Remainder:** The unused file stays. It [no longer hides the declared loss](salvage-1.md).
- **Failed attempts:** None.
