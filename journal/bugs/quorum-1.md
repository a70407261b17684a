# quorum-1: a map change after a rollback across `add-chain` split the cluster map

- **Found by:** a model acting as a tester.
- **How it showed:** Through a lagging spare, `cat` omitted the added chain's blobs with exit code 0. Further changes and `rebuild-registry` failed.
- **Cause:** That of [review-1](review-1.md).
- **Fix:** See there.
- **Test:** `TestR16ForkedMapKeepsAnAddedChain`.
- **Cost:** None.
- **Failed attempts:** None.
