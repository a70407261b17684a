# audit-5: a member with a link of 8 to 10 Mbit/s delayed every append

- **Found by:** a model acting as a tester.
- **How it showed:** With 8 Mbit/s to the tail and two writers of 8 MiB blobs, appends of 4 KiB took 18 s, and the tail stayed.
- **Cause:** Only one commit's stall of 10 s removed a member. A receipt waited for two large batches, because its commit record followed the next one.
- **Fix:** The head removes the last member once a receipt has waited 10 s, and only that member has lagged for 5 s.
  After a large batch has taken 5 s, the next is alone in the window, and waits up to 0.5 s for the earlier receipts.
- **Test:** `TestP5TailThatDelaysAReceiptBehindTwoBatchesIsRemoved`, `TestP5ReceiptOnASlowLinkPrecedesTheNextLargeBatch` and `TestTailLagCountsOnlyBehindAFastMiddleMember`. The tester's slowest append took 11.1 s.
- **Second fix:** A slow head or middle server stayed. Heartbeats now state how long a receipt has waited. After 10 s, a member is removed if the median of its link tests
  is over 10 ms and four times that of another member. Its round trips do not count.
- **Its tests:** `TestP5AnyMemberThatDelaysAReceiptBehindTwoBatchesIsRemoved` and `TestP5DistantMiddleMemberIsNotBlamedForASlowTail`. With real processes, the slowest small append
  took 10.8 s with 8 Mbit/s to the middle server, and 10.6 s with 10 Mbit/s from the head, in one run each.
- **Cost:** One optional heartbeat field. While the load lasts, such a member is removed again after each probation, and the chain writes 2 copies meanwhile. Throughput was not measured.
- **Failed attempts:** At first, link tests did not identify the slow member. They took 1 to 55 ms on a saturated link of 10 Mbit/s, and also differed fourfold between equally slow links.
  Only the last test counted, and its duration ended at the monitor's previous tick instead of at its reply.
