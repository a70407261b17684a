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
- **Remaining:** Without space for a new segment, the other batches of a truncated one count as missing, and `verify` reports them as lost: 84 MB in `names_full_chain_cannot_restore_truncation.py`. From the code, a merge of damaged copies and a read error also need that space.
