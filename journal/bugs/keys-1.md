# keys-1: a removed, full head answered `no_space`

- **Found by:** a model acting as a tester. The head's disk was full, and it was cut off from its peers and the registry. 20 s after the others had formed a writable epoch, 6 of 20 plain appends still failed with `no_space`.
- **Cause:** The head refused a write or a space request for lack of space without confirming its epoch. Clients treat that error as final. The `overloaded` refusal of an exhausted chain that hands over had the same fault.
- **Fix:** These refusals follow a confirmation. Without one, the answer is `wrong epoch`, marked as unlogged.
- **Test:** `TestP4RemovedFullHeadAnswersWrongEpoch`.
- **Cost:** A refusal for lack of space takes one round trip between the members. Concurrent refusals share it.
