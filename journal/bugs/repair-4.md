# repair-4: a blob that was lost with its index read `unavailable`

- **Found by:** a model acting as a tester.
- **How it showed:** The first block of a pack was damaged on every server. Its blob read `unavailable`, and `verify` did not name it.
- **Cause:** A lookup did not tell a damaged run from an unreadable one, and the list of losses used only batches and index files.
- **Fix:** A server reports a run that is damaged in its only file. If all report the same run, the answer is `data_lost`. `verify` names the affected ranges from the pack's rows. After a waiver, the objects and keys of that run count as absent, so listings work.
- **Test:** `TestBlobThatIsLostWithItsIndexIsNamed`, `TestObjectThatIsLostWithItsIndexIsNeverAbsent`. Two cases of `TestBlockThatIsLostEverywhereCostsNothingElse` now expect `data_lost`.
- **Cost:** Such a lookup lists the log's directories.
- **Failed attempts:** None.

## Readable bytes and surviving records of such a run

- **How it showed:** A listing of the run's chunks answered `data_lost` for readable bytes. Reading the code for that showed two wider faults, which tests confirmed.
  The check that precedes a client's long read also answered `data_lost`, so that read failed. And one lost block of an index cost the records of all its blocks, up to 4,096.
- **Cause:** The check listed chunks, although the catalog's row shows that the range is written. A run's index was used only if its one checksum matched.
- **Fix:** The check uses the rows of packs. A record whose own blocks are valid is decoded at the position that the batch table states, and counts for lookups and for `verify`.
- **Test:** `TestP1ReadableRangeOfARunWithALostIndexPassesTheCheck`, `TestRecordsOutsideTheLostBlockOfAnIndexAreFound`. In the latter, about 70 of 200 records are lost instead of all.
  On real processes, a read of 30 MB from such a run exits with 14 in v0.6, and now returns the bytes.
- **Cost:** The first lookup in such a run reads its part of the batch table. A check of an archived range reads no index, so it no longer fails early for a lost one; the read does.

## Remaining

A listing that includes a record of the lost block still answers `data_lost`, as `TestChunkWhoseRecordIsLostIsListed` shows with `-open-bugs`. No fix is possible for stored packs.
A chunk has its own checksum, key and request ID, and only that block held them. The batch table has each record's length and each batch's time. A checksum can be computed again
for an intact payload, but the 16 random bytes of the writer's ID cannot, and `cat` needs them to drop a repeated append. Invented or omitted chunks would be wrong answers.
A second copy of each index needs a new pack format, which servers of v0.6 beside new ones could not share.
