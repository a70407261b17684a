# status-1: `status` advised `--accept-data-loss` when one more server was enough

- **Found** by a model acting as a tester. It said that the seal waited for all three servers.
- **Cause.** It could not know that the lone survivor is a witness.
- **Fix.** A server reports the provisionally sealed epochs in which its process served. For those, `status` says that any second server is enough,
  and prints no command that gives up data.
- **Test.** TestSealWithAWitnessAdvisesNoLoss. There is no script.
- **Cost.** None.
