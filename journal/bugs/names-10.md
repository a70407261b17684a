# names-10: a repeated write could not restore a block on a full chain

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** With one byte damaged in every copy, a repeated `put` or keyed append failed with "no space on any disk".
- **Cause:** A patch rewrote the whole segment into a new file.
- **Fix:** Without space for that, the server stores only the patched batch in a disk's margin, overwrites the wrong blocks in place, reads them back, and deletes that copy.
- **Test:** `TestRepeatedKeyRestoresALostBlockOnFullDisks`.
- **Cost:** One batch of the margin is used briefly.
- **Failed attempts:** None.
- **Remaining:** A truncation still needs space: in `names_full_chain_cannot_restore_truncation.py`, every copy lacks the last byte, and the repeat fails with `data_lost` unless the disks are enlarged. From the code, a merge of damaged copies and a read error also need space for a new segment. A small `put` whose restore fails reports only `data_lost`.
