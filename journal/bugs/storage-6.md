# storage-6: a payload was taken for a batch

- **Found by** a model acting as a tester. After one lost sector, `read` returned forged bytes for another client's receipt, and repair never ended.
- **Cause.** After an invalid header, every scanner resumes at the next block that is a header for its own position. A client can compute such a block.
- **Fix.** The head never logs one. `Batch.FindSafeOffset` collects the start offsets at which a later block would pass `PeekLength`, and the builder logs empty batches up to the first other offset. That covers `Scan`, `LocateDamage`, `obtainSpans` and their callers.
- **Test.** `TestNoPayloadBlockIsABatchOfItsPosition`, with a mutant that disables the padding.
- **Cost.** An 8-byte comparison per 4 KiB block at the head; not timed. A batch with imitations is built twice, and takes up to twice its space. No format change.

Rejected: rebuilding the batch after each empty one, which copies up to 2,048 times 8 MiB for one request.

The script asserted that the blob lands at the predicted offset, which the fix prevents. An adapted copy finds the enclosing batch and zeroes its first sector; its checks are unchanged.

## Logs of earlier releases

- **How it showed.** 785233b logged an imitation, and one server lost the enclosing header before this release had indexed the segment. It served the forged bytes.
- **Fix.** If an epoch lists no log disks for its head, the batches within 10 MiB after an invalid header are *ambiguous*, and stay a gap. Repair copies them from a peer,
  or adopts them once the preceding batch is repaired. Otherwise they were at first adopted at a final seal, at a declaration, or once every peer had reported that it lacked that batch.
- **Test.** `TestPeersBatchTakesPrecedenceOverAnImitation` returns forged bytes without the fix. The other tests in test/rules/imitation_test.go keep intact blobs readable.
  The script with one damaged server exits with 0.
- **Experiment.** With every log treated as an old one, test/rules passed. The simulation failed its two checks that a server indexes and reports each intact batch.
  With ambiguous batches exempt from those, its 400 ordinary seeds and the 50 of segment reuse passed. The committed simulation is unchanged, and has no old logs.
- **Cost.** Up to 10 MiB, plus one batch, are copied again per invalid header. If no running server has that header, they are `unavailable` while a server is down or not upgraded. No format change.

## A header that is lost in every copy

- **How it showed.** The imitation was then adopted, and `read` returned forged bytes. No scan can prevent that and keep the later blobs readable: a batch of one block
  followed by a batch B differs only in the lost metadata from one batch whose payload continues with the bytes of B.
- **Fix.** Ambiguous batches are never adopted. One `ImitationFilter` serves recovery, `AdoptCorrupt`, the merges of a seal and the salvage of a gap.
  The final seal extends across them, because those releases sent receipts before any commit record. Reads of the gap get `data_lost` once no server has the header that precedes it.
- **An imitation's watermark** still counts, since ignoring a true one could shorten the log. A seal could thus start at the imitation. An adoption now starts where the local gap does,
  and a merge treats the first 10 MiB after any other start as ambiguous.
- **Test.** `TestImitationAfterAHeaderThatIsLostEverywhereStaysAGap`, `TestSealThatStartsAtAnImitationDoesNotAdoptIt` and `TestFinalSealExtendsAcrossAmbiguousBatchesWithoutACommitRecord`
  return forged bytes without the fix. `TestSalvageResumesOnlyBeyondAmbiguousBatches` covers the salvage.
- **Cost.** Intact blobs in that gap are unreadable, although they stay on disk. No format change.
- **Rejected.** Skipping exactly 10 MiB, as a prototype of the salvage did: that offset can be inside a later payload, or at an imitation. The scan must follow the batches through the gap.
  Calling a gap lost whenever every server lacks it: a server whose predecessor batch is still being copied would give a false `data_lost`.

## An imitation in an indexed batch

- **How it showed.** Found by reading the other users of the scanner. Verification marked only the bytes before the imitation as damaged, so the imitation counted as held.
  A new server copied it as a batch, and returned forged bytes, although its peers had a valid index.
- **Fix.** After invalid metadata in such a log, a scan resumes at the boundary that the index or the pack's batch table states. If a segment's index is unreadable too, its damage extends to the end of the extent.
- **Test.** `TestImitationInAnIndexedBatchIsNotCopiedToANewServer` returns a forged byte without the fix. internal/storage/boundary_test.go covers restores and packs.
- **Cost.** One read of the index for each invalid header.
- **Regression,** found by a model acting as a tester. The scans that prove damage still found the imitation intact, so `declare-lost range` refused for ever. They now use the same boundaries.

While a chain still has a server of 2f5e6884, that server adopts imitations as before.
