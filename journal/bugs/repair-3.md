# repair-3: a catalog rebuild dropped the intact blobs of a pack with a lost end

- **Found by:** a model acting as a tester.
- **How it showed:** The last 8 KiB of a pack were damaged on every server, and waived. After the catalogs were rebuilt, its intact blobs read `unwritten`.
- **Cause:** The rows came only from the summary, or from batches reproduced through the batch table. Both are at the end of the file.
- **Fix:** `pack.Reader.RecoverSummary` derives the rows from the runs. After a lost run, the valid start of the batch table says where the next ones begin. With a lost run, the extent is partial: it serves its records, but proves no absence until a waiver. Repaired blocks add their rows. Reads by log offset, `verify` and `usage` also use the runs.
- **Test:** `TestSummaryIsRecoveredFromTheRuns`, `TestBatchTableLocatesTheRunsAfterALostOne`, `test/rules/packloss_test.go`.
- **Cost:** One read of each run per rebuild. A partial extent has a new flag in its catalog row. The declared range is still the whole pack.
- **Failed attempts:** None.

## Records that only the catalogs located

- **How it showed:** A pack lost its end and also a run's index, or its header. The later blobs were readable after the waiver, and `unwritten` after a rebuild.
  Without the header, repeats of their keys stayed `unavailable`.
- **Cause:** The catalogs had the last copies of those rows, and were treated as derived data.
- **Fix:** After a declaration, a server with every row writes them into the summary's lost blocks, under a checksum that leaves the blocks invalid. Without a header
  it appends them, and writes a header in the same way. A server that lacks rows copies these substitutes from its peers.
- **Test:** `TestRecordsThatOnlyACatalogLocatesOutlastARebuild`, `TestSubstitutesKeepEveryRow`, `TestSubstitutesOfVersion1AreRead`.
  On real processes, both kinds of pack were waived on 785233b, and kept the blob after a rolling upgrade and a rebuild.
- **Cost:** One scan of the catalog per such pack; not timed. A new kind of block.

## Remaining (open)

If every catalog is rebuilt before the declaration, the runs after the lost one are not found (`repair_runs_after_lost_run_unwritten.py`). They read as
`data_lost` until a waiver, and then as absent. From the code: the same holds if a header is lost everywhere after the pack has become partial in every catalog.

No search can find them safely. Take a log with a blob X and then a record R of a later name. Take another with one blob of X's file, whose bytes are X and then the run of R, and
pad it with empty batches to the same length. The two packs differ only in the index of X's run, the header's positions, and the table, directory and summary.
A writer who also matches the lengths of those sections leaves no difference outside the lost blocks. A search that serves R from the first pack serves a forged record from the second.
