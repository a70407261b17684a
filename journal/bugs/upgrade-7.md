# upgrade-7: A damaged projection made a rebuild drop later epochs

- **Found** by a model acting as a tester. The rebuild restored 1 of 2 epochs, and a stored object was `not found`.
- **Cause.** Start-up stopped loading at the first damaged file, never resumed, and reported that history as complete.
- **Fix.** Each adoption continues with the stored files behind the gap, which also serves a rollback. A server reports the highest epoch among its
  projection files and logs. The rebuild refuses if that exceeds the history that the server can read, or is absent.
- **Test.** TestR16EpochsBehindADamagedProjectionAreReportedAndLoaded, TestRebuildRefusesToOmitAnEpochWithALog, their mutants, and
  TestFilesBehindADamagedBundleCanBeLoaded. upgrade_rebuild_truncated_history passes.
- **Cost.** A rebuild needs upgraded servers. If no server can read a projection, the one with later epochs must be passed to `--lost`.
