# seed-14: the transfer of a pack overwrites the last valid copy of a block in an unreadable unused file

- **Found by:** seed 16128721 of the simulation, at a7b095f.
- **How it showed:** All three servers lacked the same 60 KiB of a log, and retried every second without an alarm. Those batches were **lost**. The complaint about the pack's first block came from later faults.
- **Cause:** A transfer continues in any unused file of its pack, even a complete one, and goes on after a block that no copy supplies. Here such a file had the last valid copy of one block,
  and its disk failed reads for a while. The transfer took the file for invalid, and wrote a peer's damaged block over the valid one. It is no recent regression: the new test fails at 5c43b78 too.
- **Fix:** If a complete file cannot be read, the transfer writes only valid blocks to it. The others count as damaged until a repair reads them.
  The repairs in place already write only valid blocks, or fail after a read error.
- **Test:** `TestP1TransferKeepsTheLastCopyOfABlockInAnUnreadableUnusedPack`. The seed passes with this fix alone.
- **Cost:** If that block of the file stays unreadable, it does not get a peer's damaged or substitute version.
