# repair-3: a catalog rebuild dropped the intact blobs of a pack with a lost end

- **Found by:** a model acting as a tester.
- **How it showed:** The last 8 KiB of a pack were damaged on every server, and waived. After the catalogs were rebuilt, its intact blobs read `unwritten`.
- **Cause:** The rows came only from the summary, or from batches reproduced through the batch table. Both are at the end of the file.
- **Fix:** `pack.Reader.RecoverSummary` derives the rows from the runs. If a run is lost too, the extent is partial: it serves its records, but proves no absence until a waiver. Repaired blocks add their rows. Reads by log offset, `verify` and `usage` also use the runs.
- **Test:** `TestSummaryIsRecoveredFromTheRuns`, `test/rules/packloss_test.go`.
- **Cost:** One read of each run per rebuild. A partial extent has a new flag in its catalog row. The declared range is still the whole pack.
- **Failed attempts:** None.
- **Remaining:** From the code: a pack that loses both its header and its end in every copy cannot be indexed. If a run's index and the later rows of the summary are both lost, the runs after it are not found.
