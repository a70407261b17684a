# runbook-6: a spare given by address shared a host with its chain

- **Found by** a model acting as a tester. `add-spare HOST:PORT` let two of three copies land on one machine.
- **Cause.** The address's host part became the host's name, which differed from the name in the cluster file.
- **Fix.** `add-spare` and `add-chain` take the host and rack from the deployment directory, or else from a server of the map with the same host part. `planRecall` is unchanged: a recalled server is retiring, and the choice of a spare ignores those.
- **Test.** `TestServerGivenByAddressGetsItsHostAndRack` in internal/cli.
- **Cost.** None.
- **Failed attempts.** None.
