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

## Reads of runs that nothing locates

- **How it showed:** A pack lost its end and a run's index, and every catalog was rebuilt before the declaration. After the waiver, a later intact blob read `unwritten`.
- **Cause:** The waiver let a partial pack prove every absence. New names, new keys and listings need that, but a read does not.
- **Fix:** A read sets `requires_all_runs` in its lookup. A partial pack then stays a gap for the files of its epoch, and for reserved ranges of earlier files.
- **Test:** `TestReadThatMayFallInAnUnlocatedRunIsLostAfterAWaiver`, which also writes a new name, a new key and a reserved range.
- **Cost:** Unwritten ranges among those read as `data_lost` too, or as `unavailable` while a server is down. A peer of an earlier release ignores the optional field ([partial-2](partial-2.md)).
- **Failed attempts:** None.

## Ranges of a waived gap read `unwritten`

- **How it showed:** A pack lost its header and its end, and every catalog was rebuilt before the declaration. That left a gap, and after the waiver its receipts read `unwritten`.
- **Cause:** A waiver applied to every kind of lookup. Only partial packs had an exception.
- **Fix:** [No waiver applies to byte ranges](../waivers.md). A read, a `write`, a size or a listing of chunks that may concern a gap, a partial pack or the lost end of a log gets `data_lost`.
- **Test:** `TestR8WaiverOfAGapDoesNotApplyToByteRanges`, and the model test `TestR8HoldsThroughLossesRestoresAndWaivers`.
- **Cost:** A reservation that such a loss may have filled can never be written. `cat` needs `--allow-incomplete`.

## Limit

Those blobs stay unreadable. After a waiver their names and keys count as absent, and each such answer has `has_unidentified_loss`. The lost runs could have
any key or object name, so `data_lost` for those would refuse every new one for ever.

No search can find such runs safely. Take a log with a blob X and then a record R of a later name. Take another with one blob of X's file, whose bytes are X and then the run of R, and
pad it with empty batches to the same length. The two packs differ only in the index of X's run, the header's positions, and the table, directory and summary.
A writer who also matches the lengths of those sections leaves no difference outside the lost blocks. A search that serves R from the first pack serves a forged record from the second.
