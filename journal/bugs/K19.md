# K19: after damage to its end, a reused segment keeps its old content (a documented limit)

- **Found by:** reading the code ([log reuse](../log-reuse.md)).
- **How it showed:** With the footers of the open segments zeroed, recovery reported about 1 MB of old content as invalid log bytes. In that run the chain became healthy, and every blob was readable.
  From the code, a seal fetches those bytes for its merge. They are archived data of the same chain.
- **Cause:** Only the footer said that a file has old content, and only the table of checksums says which sectors are old.
- **Fix:** Partial. A recycled file has a copy of its footer before the table, at an offset that follows from the file's size. The format version stays 1, because the table lists the copy as old content.
  Damage to the table, or a truncation, still leaves old content.
- **Test:** `TestSegmentWithADestroyedFooterOffersNoOldContent`. A script showed the rest on 2f5e6884.
- **Compatibility:** `format-5.zip` has such files, and `TestStoredFooterCopyReplacesADestroyedFooter` reads their copies. In one run, 785233b started on an open segment with a copy:
  it reported no invalid bytes, returned every blob, took an append and passed `verify`.
- **Cost:** A recycled file grows by 4 KiB and the checksums of its zeros. Trimming a file without a footer reads one more block.
- **Rejected designs, none of them built:** Deriving the footer from the table, or recognizing old batches, rests on bytes that a payload can imitate. Either could then cut off an
  acknowledged batch, which is worse than this bug.
- **Prototype, which works but was not landed:** `Recycle` overwrites each freed segment with zeros. The script then fails in its setup, because no footer names recycled bytes.
  A variant destroyed the table and the last footer after at least 205 appends. In one run each, recovery reported 204,800 invalid bytes per server: all zeros with the prototype, and
  about 95,800 nonzero bytes without it. Zeroing doubles the writes to the log disk, and the target load already takes half of a hard disk's rate. That cost was not measured, and no other test was run.
- **Decision:** It stays as a limit. The bytes go only to servers of the same chain, which store them already, and no client receives them. Without spare files,
  a hard log disk's median latency was about 165 ms instead of 42 ([log reuse](../log-reuse.md)).
