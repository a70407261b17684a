# repair-4: a blob that was lost with its index read `unavailable`

- **Found by:** a model acting as a tester.
- **How it showed:** The first block of a pack was damaged on every server. Its blob read `unavailable`, and `verify` did not name it.
- **Cause:** A lookup did not tell a damaged run from an unreadable one, and the list of losses used only batches and index files.
- **Fix:** A server reports a run that is damaged in its only file. If all report the same run, the answer is `data_lost`. `verify` names the affected ranges from the pack's rows. After a waiver, the objects and keys of that run count as absent, so listings work.
- **Test:** `TestBlobThatIsLostWithItsIndexIsNamed`, `TestObjectThatIsLostWithItsIndexIsNeverAbsent`. Two cases of `TestBlockThatIsLostEverywhereCostsNothingElse` now expect `data_lost`.
- **Cost:** Such a lookup lists the log's directories.
- **Failed attempts:** None.
- **Remaining:** The intact bytes of that run are readable by range, but a listing of its chunks answers `data_lost`. `TestChunksOfAReadableRunWithALostIndexAreListed` with `-open-bugs` shows that.
- **Why it stays:** This follows from the pack format; no fix was written. A chunk has its own range, checksum, time and request ID, which the lost index held. The catalog row has only the range of the whole run, and the batch table only each record's length and each batch's time.
  A checksum can be computed again only for a wholly intact payload, but the first payload normally shares the lost block. The request ID, which the client compares to identify a writer, is nowhere else.
  So the listed fields are lost although bytes are readable. Invented or omitted chunks would be wrong answers. A fix needs a second copy of each run index in a new pack format, and would not help existing packs.
