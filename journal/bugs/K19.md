# K19: without its footer, a reused segment keeps its old content (open)

- **Found by:** reading the code ([log reuse](../log-reuse.md)).
- **How it showed:** With the footers of the open segments zeroed, recovery reported about 1 MB of old content as invalid log bytes. In that run the chain became healthy, and every blob was readable.
  From the code, a seal fetches those bytes for its merge. They are archived data of the same chain.
- **Cause:** Only the footer says that a file has old content, and where its checksums are.
- **Fix:** None.
- **Test:** `storage_lost_footer_keeps_old_content.py`, which is expected to fail.
- **Rejected designs, none of them built:** Deriving the footer from the table of checksums, or recognizing old batches, rests on bytes that a payload can imitate. Either could then cut off an
  acknowledged batch, which is worse than this bug. A second footer changes the format, and only doubles the damage that is needed.
