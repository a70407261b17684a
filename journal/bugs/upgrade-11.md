# upgrade-11: A rebuild went on without a silent spare

- **Found** by a model acting as a tester. The spare had joined the chain under a lost map, and held the only receipts of an epoch.
- **Cause.** Only the chain servers of the newest map found had to answer.
- **Fix.** Spares must answer with all disks and store no epoch, or be passed to `--lost`. A lost spare counts toward the two servers that could have
  formed an unknown epoch. A server that was added in a map that no survivor has remains unknowable.
- **Test.** TestPlansDescribeCopiesOrRefuse. upgrade_rebuild_skips_silent_spare passes.
- **Cost.** A stopped spare blocks a rebuild until it is started or passed to `--lost`.
