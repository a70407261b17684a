# storage-7: a restored segment had no index if one batch had no valid copy

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** Every read of the segment answered `unavailable`, on a `healthy` chain.
- **Cause:** A restore dropped the metadata and the valid blocks of such a batch, and then wrote no index.
- **Fix:** A restore keeps merged metadata and valid blocks. If a batch without metadata is uncommitted or declared lost, the catalog is rebuilt, which leaves only that batch as a gap. An extent without an index counts as missing.
- **Test:** `TestSegmentWithAnUncommittedEndIsRestoredWithAnIndex`, `TestBlockThatIsLostEverywhereCostsNothingElse`.
- **Cost:** One rebuild of the catalog in that case.
- **Failed attempts:** None.
