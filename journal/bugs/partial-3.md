# partial-3: servers with a waived pack stayed `repairing` beside a peer without archive disks

- **Found by:** a model acting as a tester.
- **How it showed:** A server without archive disks lost a segment, and both peers' packs lost the index of a run in it. Both peers were still incomplete after two waivers and 60 s. With a lost payload block instead, the chain became healthy.
- **Cause:** The lost block also has the end of the previous blob, whose batch only the server with segments still held. The peers copied that batch into the segment of an incomplete restore, which no extent uses.
  They could not rebuild the block without the lost index. If the server with segments had a gap in the pack's range, it also stayed incomplete, because only the pack has the lost batch's intact blocks.
- **Fix:** Such a batch is in the pack's [supplement](../supplements.md), and counts as held once the loss is salvaged. The server with the gap takes the pack, and keeps its segments.
- **Test:** `TestR14PacksAndSegmentsWithALostBatchCompleteEachOther` replaces either side afterwards, and reads both. The tester's script reports a healthy chain.
- **Cost:** That server stores the range twice.
