# record-10: a key accepted other bytes although every seal was final

- **Found by** a model acting as a tester. Two members with unrepaired gaps formed an epoch, and a key that had a receipt got a second one.
- **Cause.** That of [record-2](record-2.md): "no server that answers has a complete index" counted as a miss.
- **Fix.** That of record-2, which tests the lookup's error and not the seal. It also covers a lost index and a peer that needs over 2 s.
- **Test.** `TestR4IncompleteHeadDoesNotStoreAKeyAgain`.
- **Cost.** New keys wait until a server that answers has a complete index, which can take as long as the repair.
