# trace-2: two files of one pack on a server were not merged by block

- **Found by:** a model acting as a tester. Its script made the second file by a copy, not through repair.
- **How it showed:** A server had two files of a pack, damaged in different blocks, and no peer had those blocks. Of 500 acknowledged records, 3 to 7 read `data_lost` or stayed `unavailable`, also after `verify` and a restart.
- **Cause:** Blocks came only from the file that the catalog names. Another file supplied only whole batches, and so none if it had lost its batch table or another block of the same batch.
- **Fix:** The repair in place and `ReadPack`, which serves the peers, take the blocks that stay invalid from the other local files of the pack.
- **Test:** `TestP1TwoFilesOfAPackOnOneServerAreMergedByBlock`. The tester's script now reads all 500 records, with deleted and with intact catalogs.
- **Cost:** A read that leaves an invalid block lists the log's directory on each usable disk. The time was not measured.
- **Failed attempts:** None.
