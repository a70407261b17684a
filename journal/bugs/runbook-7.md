# runbook-7: The last-copy guard counted a server in an old epoch

- **Found** by a model acting as a tester. `--format-only` and `declare-lost` gave up both members of the latest epoch without a flag, and a receipt
  then read `unwritten`.
- **Cause.** "Latest" was the newest epoch among the servers that answered.
- **Fix.** `protocol.ListCompleteCopies` is the one definition. It needs a member that has just confirmed its epoch (R7, on request in a status), or
  all members serving in it, which also works with old servers. A rebuild cannot confirm through its empty registry, and needs the processes of all
  members but one.
- **Test.** TestPlansDescribeCopiesOrRefuse, TestR14OnlyTheLatestEpochIsConfirmedInAStatus, and their mutants. runbook_stale_server_counts_as_complete
  passes.
- **Cost.** A status for `admin` takes up to 1 s more while a member is silent. A guard refuses between the failure of two members and the next epoch.
  `rebuild-registry --lost` needs `--accept-data-loss` if another member has restarted.
