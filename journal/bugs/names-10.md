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

## Remaining

- A full server does not repair a truncated segment from its peers: `names_full_chain_cannot_restore_truncation.py`. `verify` says that a peer has the bytes.
  From the code, a merge of damaged copies and a read error also need space for a new segment.
- From the code, not reproduced: a read error during a peer's raw read still marks the whole extent, and a mark that an earlier release stored stays.
  Until the server has space, those intact batches count as missing, and `declare-lost range` includes the ones that every other server lacks too.
  A restore without space could clear them after a sync and a scan. That was not attempted, for lack of time to test it.
