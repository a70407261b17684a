# upgrade-13: `add-chain` accepted servers that cannot read the map

- **Found by** a model acting as a tester. The chain never got an epoch, and every listing failed.
- **Cause.** `checkUnused` did not compare a server's map format with the map's.
- **Fix.** It refuses such a server, for `add-chain`, `add-spare` and `replace`.
- **Test.** `TestAddedServersMustReadTheMapFormat`.
- **Cost.** None.
