# storage-6: a payload was taken for a batch

- **Found by** a model acting as a tester. After one lost sector, `read` returned forged bytes for another client's receipt, and repair never ended.
- **Cause.** After an invalid header, every scanner resumes at the next block that is a header for its own position. A client can compute such a block.
- **Fix.** The head never logs one. `Batch.FindSafeOffset` collects the start offsets at which a later block would pass `PeekLength`, and the builder logs empty batches up to the first other offset. That covers `Scan`, `LocateDamage`, `obtainSpans` and their callers.
- **Test.** `TestNoPayloadBlockIsABatchOfItsPosition`, with a mutant that disables the padding.
- **Cost.** An 8-byte comparison per 4 KiB block at the head; not timed. A batch with imitations is built twice, and takes up to twice its space. No format change.

Logs that an earlier head wrote stay exposed to an imitation that is already in them. `storage_embedded_batch_is_adopted.py` shows that if the sector is lost before the first start of this release. With one start before the loss, the server was repaired. Rejected: rebuilding the batch after each empty one, which copies up to 2,048 times 8 MiB for one request.

The script asserted that the blob lands at the predicted offset, which the fix prevents. An adapted copy finds the enclosing batch and zeroes its first sector; its checks are unchanged.
