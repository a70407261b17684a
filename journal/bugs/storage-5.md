# storage-5: a read that lacked a descriptor marked an intact batch as damaged

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** With a low `RLIMIT_NOFILE`, a read counted a checksum error, and the segment was rewritten.
- **Cause:** `completeBlocks` reported damage for every read error except a refusal of the queue. The rebuild of an index, a verification
  whose read lacked memory, the move of an extent and the checksum counter of recovery had the same mistake.
- **Fix:** They share `disk.IsInconclusive`. A rebuild that cannot read its segment is repeated.
- **Unchanged on purpose:** A disk that recovery could not read for this reason shows as `failed` until a retry has read it, which marks nothing.
  Admin commands take `healthy` to mean that it was read.
- **Tests:** `TestResourceShortageIsNotReportedAsDamage`, `TestResourceShortageDuringAScanMarksNoDamage`, `TestResourceShortageDuringRecoveryCountsNoChecksumError`.
- **Cost:** None.
- **Failed attempts:** An earlier draft fixed only the read, and was not finished in time.
