# status-6: the page showed no backlog for an absent server

- **Found by** a model acting as a tester. "Repair backlog 0 B" stood beside a returning server that lacked 0.8 GB.
- **Cause.** Only members were summed.
- **Fix.** With fewer than three members, a chain's backlog is unknown.
- **Test.** `TestBacklogIsUnknownWhileAServerIsAbsent` in internal/gateway/statuspage.
- **Cost.** None.
- **Failed attempts.** None.
