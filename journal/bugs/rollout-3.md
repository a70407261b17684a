# rollout-3: one flipped bit in its `name` file stopped a registry node

- **Found by:** a model acting as a tester.
- **How it showed:** The node exited at every start, and said that the directory belongs to another node.
- **Cause:** The file had no redundancy.
- **Fix:** The directory has the name twice. One match suffices, and the other file is rewritten.
- **Test:** `TestDamagedNameIsRepairedAndAnotherNameRefused`.
- **Cost:** One more file, which earlier releases ignore.
- **Failed attempts:** None.
