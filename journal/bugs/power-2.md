# power-2: a crash during the creation of the registry left it without a leader

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** After a SIGKILL of the first node as soon as its WAL existed, it resumed a member that could never campaign.
- **Cause:** Any WAL counted as a member, but etcd publishes the WAL before the entry that adds the first member.
- **Fix:** A readable WAL without a term or a snapshot is discarded at the start: its member has neither voted nor acknowledged anything. The interrupted `--format-only` of the report is fixed with runbook-1. An interrupted first `init` still names the directory that is in its way.
- **Test:** `TestInterruptedCreationOfTheRegistryIsRepeated`.
- **Cost:** None.
- **Failed attempts:** None.
