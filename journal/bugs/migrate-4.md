# migrate-4: `verify` and `declare-lost range` took 0.1 s per batch of a pack without a header

- **Found by:** a model acting as a tester.
- **How it showed:** The first block of a pack of 32 MiB with 4,100 batches was damaged on every server. Neither command ended within 100 s.
- **Cause:** The whole pack counts as damaged. `ListRecords` reproduced 4 MiB of its log for each batch that it returned.
- **Fix:** For a pack, it returns every consecutive valid batch in those 4 MiB. The commands then took 12 and 5 s, in one run on a busy machine. Their time still grows with the pack's size.
- **Test:** `TestOneListingCoversSeveralBatchesOfAPack`. It fails without the fix.
- **Cost:** None.
- **Failed attempts:** None.
