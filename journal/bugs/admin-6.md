# admin-6: a zeroed `name` file stopped a registry node at every start

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** The node said that its directory belongs to a node with a name of zeros.
- **Cause:** The file was written without a sync.
- **Fix:** It is published atomically, and one of zeros is written again.
- **Test:** `TestInterruptedCreationOfTheRegistryIsRepeated`.
- **Cost:** None.
- **Failed attempts:** None.
