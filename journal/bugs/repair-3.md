# repair-3: a catalog rebuild dropped the intact blobs of a pack with a lost end

- **Found by:** a model acting as a tester.
- **How it showed:** The last 8 KiB of a pack were damaged on every server, and waived. After the catalogs were rebuilt, its intact blobs read `unwritten`.
- **Cause:** The rows came only from the summary, or from batches reproduced through the batch table. Both are at the end of the file.
- **Fix:** `pack.Reader.RecoverSummary` derives the rows from the runs. After a lost run, the valid start of the batch table says where the next ones begin. With a lost run, the extent is partial: it serves its records, but proves no absence until a waiver. Repaired blocks add their rows. Reads by log offset, `verify` and `usage` also use the runs.
- **Test:** `TestSummaryIsRecoveredFromTheRuns`, `TestBatchTableLocatesTheRunsAfterALostOne`, `test/rules/packloss_test.go`.
- **Cost:** One read of each run per rebuild. A partial extent has a new flag in its catalog row. The declared range is still the whole pack.
- **Failed attempts:** None.
- **Remaining:** From the code: a pack that loses both its header and its end in every copy cannot be indexed. If a run's index, the batch table and the later rows of the summary are all lost, the runs after it are not found (`repair_runs_after_lost_run_unwritten.py`).
  A search for them was considered and not built. Only the lost bytes say where the run's payloads end, and a writer can choose payloads that are a valid sequence of runs.
  A search would therefore serve forged records of other prefixes. Telling them apart needs a new pack format, which would not help existing packs.
