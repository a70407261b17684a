# history-2: a server with a read-only log disk was admitted if it had an archive disk

- **Found by:** a model acting as a tester.
- **How it showed:** The server joined while another restarted, and stayed. After a crash of the chain, the seal waited for its report.
  Two such servers caused about 18 epochs in 20 s.
- **Cause:** Only probation considered failed test writes, and it is waived below 2 members. The archive disk stored the projection.
- **Fix:** The heartbeat has `is_log_unwritable` once every log disk and the last test write have failed. Such a server still reports to a seal,
  but is a member only if every usable server is in that state. Earlier releases neither send nor read the field.
- **Test:** `TestP5ServerWithUnwritableLogDisksIsNotAdmitted` and `TestServerWithAnUnwritableLogIsAMemberOnlyIfAllAre`. In the tester's
  script the seal is final. With two such servers the chain stays in epoch 3, where it reached epoch 24.
- **Cost:** The last working server forms a read-only epoch alone, whose seal is provisional. Listings then wait for a second server.
- **Second fix:** If all three servers were in that state, they formed an epoch for reads, and each append ended it. The head now answers a new write with `unavailable`
  while a member's heartbeat has that field, and reports a stall, so clients use other chains. Retries of stored writes keep their receipts.
  `TestP5ChainWithoutAWritableLogDiskKeepsItsEpoch` shows it. The script `history_read_only_log_disks_churn_epochs` ended in epoch 3. Writes resume once the disks pass their next test.
- **Rejected, not built:** Reporting such a server as full. The chain would hand its slots over for good, for a fault that a remount ends.
- **Failed attempts:** None.
