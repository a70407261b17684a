# delta-4: both branches of a forked map added a chain with one ID

- **Found by:** a model acting as a tester.
- **How it showed:** The registry was rolled back across `add-chain`, and other spares were added as a chain before a server had restored the map. The receipts of the first chain became `unavailable`, and `rebuild-registry` refused. Their bytes stay on disk.
- **Cause:** `add-chain` took the next ID from a map that no chain had confirmed. File names contain the ID, so a merge cannot renumber either chain.
- **Fix:** An added chain starts only after every older one has committed an epoch with its map version. `add-chain` now needs a chain of which every server answers, and refuses if any server's epoch knows a chain that the map lacks. In the first script the command was refused, later added chain 2, and the receipt stayed readable.
- **Test:** The cases "add chain while one server may know another", "add chain while two servers may know another" and "add chain to a map that lacks one" of `TestPlansDescribeCopiesOrRefuse`.
- **Cost:** No chain can be added while every chain has a silent server, as when one of three hosts is down.
- **Failed attempts:** The first fix allowed one silent server, to keep growth possible then. But an epoch that knows the chain may be stored on that server alone.
- **Related:** A node [no longer resumes from restored files](../registry-stamp.md). The script also ran the `admin` of 40110fd, which is no longer supported.
