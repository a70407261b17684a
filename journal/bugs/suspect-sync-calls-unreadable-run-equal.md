# `sync` called a run `equal` that could not be read

- **Found by:** a model that examined earlier suspicions.
- **How it showed:** A block was damaged on every server, and `verify` had reported it. `sync --runs` trusted its record, and exited with 0.
- **Cause:** Only a declared loss invalidated the record.
- **Fix:** A chain's count of copies also says whether each of its servers is known to lack bytes. While one does, `sync` compares its runs, which restores the block. A service asks every 5 minutes, and compares once for each new answer.
- **Rejected:** `status` needs more than an `append` token, and asks every server. A count of 0 complete copies also follows each restart of a chain, so all instruments would read all their runs.
- **Cost:** While such damage lasts, each single pass reads every run. A chain that does not answer delays it by 2 s.
- **Test:** `TestSyncRestoresARecordedRunThatNoServerCanRead`.
