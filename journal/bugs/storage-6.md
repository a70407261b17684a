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
  or adopts them once the preceding batch is repaired. Otherwise they are adopted at a final seal, at a declaration, or once every peer has reported that it lacks that batch.
  A provisional seal's merge stops at such a header.
- **Test.** `TestPeersBatchTakesPrecedenceOverAnImitation` returns forged bytes without the fix. The other tests in test/rules/imitation_test.go keep intact blobs readable.
  The script with one damaged server exits with 0.
- **Experiment.** With every log treated as an old one, test/rules passed. The simulation failed its two checks that a server indexes and reports each intact batch.
  With ambiguous batches exempt from those, its 400 ordinary seeds and the 50 of segment reuse passed. The committed simulation is unchanged, and has no old logs.
- **Cost.** Up to 10 MiB, plus one batch, are copied again per invalid header. If no running server has that header, they are `unavailable` while a server is down or not upgraded. No format change.

## Remaining (open)

If the header is lost in every copy, the imitation is adopted (`storage_embedded_batch_is_adopted.py`). No scan can prevent that and keep the later blobs readable.
Take a log with a batch of one block, followed by a batch B. Take another with one batch whose payload continues with the bytes of B. They differ only in the lost metadata.

From the code, and not reproduced: it is also adopted if the only server with that header misses the final seal, or has not yet repaired an earlier header.
An imitation's watermark still counts, since ignoring a true one could shorten the log. If no later watermark is stored, a seal can therefore start its merge at the imitation.
