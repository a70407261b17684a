# names-10: a repeated write could not restore a block on a full chain

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** With one byte damaged in every copy, a repeated `put` or keyed append failed with "no space on any disk".
- **Cause:** A patch rewrote the whole segment into a new file.
- **Fix:** Without space for that, the server stores only the patched batch in a disk's margin, overwrites the wrong blocks in place, reads them back, and deletes that copy.
  A copy that ends inside a block is padded with zeros, as a rewrite would pad it. It had been ignored, so the repeat failed with "too little of them remains".
  A `put` whose restore fails for a temporary cause adds that cause to its `data_lost`.
- **Test:** `TestRepeatedKeyRestoresALostBlockOnFullDisks`, `TestRepeatedKeyRestoresATruncatedBlockOnFullDisks`, `TestFailedRestoreReportsItsCause`.
- **Cost:** One batch of the margin is used briefly.
- **Failed attempts:** None.

## The intact batches of a truncated segment counted as lost

- **How it showed:** On a full chain with the end of one segment truncated in every copy, `verify` reported 84 MB as lost instead of 4,096 bytes.
- **Cause:** Recovery, the file check and a peer's raw read marked the whole extent as damaged. Only a rewrite cleared that, and it needs space.
- **Fix:** All three scan a truncated segment and mark only the batches that are not intact. In the same case, `verify` and `declare-lost range` now name 4,096 bytes.
- **Test:** `TestTruncationLeavesEarlierBatchesHeld`.
- **Cost:** One scan of each truncated segment, which can delay a start or a fetch.
- **Failed attempts:** None.

## A stale mark let `declare-lost range` include intact batches

- **Found by:** a model, from the code. It was then reproduced on real processes.
- **How it showed:** On a full chain, 785233b started while one segment was absent on every server, and marked all of it. The files returned, with the last
  batch truncated. After an upgrade, `declare-lost range` declared 84,250,624 bytes instead of 36,864. A read error during a peer's raw read leaves the same mark.
- **Cause:** Only a rewrite cleared the mark of an intact batch, and it needs space. The command checked only that the copies were readable, not that they were invalid.
- **Fix:** A restore that lacks space syncs the segment, scans its damaged ranges from the device, and clears the intact batches.
  Until then `ListLosses` answers `unavailable`, so the command refuses. It also asks for each server's status again afterwards, and refuses if a range has shrunk.
  In the same case it now refuses once, and then declares 36,864 bytes.
- **Test:** `TestFullServerClearsTheDamageOfIntactBatches`, `TestFullServerClearsNoDamageWhileAReadOrASyncFails`, `TestIntactBatchThatCountsAsDamagedProvesNoLoss`,
  `TestRangeIsDeclaredLostOnlyIfEveryServerStillLacksIt`.
- **Cost:** While a restore lacks space, one sync and one scan of the damaged ranges every 10 s. A full server whose segment has also lost its index blocks the declaration until it has space.
- **Failed attempts:** None. Marking only the unreadable batches after a raw read was rejected: a scan isolates errors in units of 64 KiB from its own start,
  so two scans can disagree, and would mark and clear the same batches forever. Nothing is cleared while a read fails, and the command refuses then.

## A full server did not repair a truncated, unreadable or merged segment

- **How it showed:** `verify` said that a peer had the bytes, and failed until the disk had space.
- **Cause:** Those repairs always wrote a new segment.
- **Fix:** After that fails for lack of space, each batch that is not intact is overwritten in place, synced and read back. A merged batch exists in no other file, so it is first stored in the margin, once.
  A truncated file grows only while three quarters of the margin remain.
- **Test:** `TestFullServerRepairsASegmentInPlace`, `TestMergedBatchOutlastsFailedWritesOnAFullServer`. The tester's script exits with 0.
- **Cost:** None with space.

## Remaining

- A sector that stays unreadable after a write, a deleted file and a lost index need space for a new segment.
- A declared range still consists of whole batches, and can be a whole pack. Salvage copies their intact blocks, as before.
