# audit-5: a member with a link of 8 to 10 Mbit/s delayed every append

Fixed for the tail, and in part for the head and the middle server.

- **Found by:** a model acting as a tester.
- **How it showed:** With 8 Mbit/s to the tail and two writers of 8 MiB blobs, appends of 4 KiB took 18 s, and the tail stayed.
- **Cause:** Only one commit's stall of 10 s removed a member. A receipt waited for two large batches, because its commit record followed the next one.
- **Fix:** The head removes the last member once a receipt has waited 10 s, and only that member has lagged for 5 s.
  After a large batch has taken 5 s, the next is alone in the window, and waits up to 0.5 s for the earlier receipts.
- **Test:** `TestP5TailThatDelaysAReceiptBehindTwoBatchesIsRemoved`, `TestP5ReceiptOnASlowLinkPrecedesTheNextLargeBatch` and `TestTailLagCountsOnlyBehindAFastMiddleMember`. The tester's slowest append took 11.1 s.
- **Still open:** A slow head or middle server stays, and the first two batches are logged before the head knows that they are slow.
  With a slow middle server, one append took 18 to 19 s, and the others under 10 s.
- **Cost:** While the load lasts, such a tail is removed again after each probation, and the chain writes 2 copies meanwhile. Throughput was not measured.
- **Failed attempts:** Link tests did not identify the slow member. They took 1 to 55 ms on a saturated link of 10 Mbit/s, and also differed fourfold between equally slow links.
