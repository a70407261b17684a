# `put -r` into a directory with objects asked every chain for each file

- **Found by:** a model acting as a tester of the name check.
- **How it showed:** 3,000 files took over twice the servers' CPU time with 10 chains.
- **Cause:** Each file had a second lookup, and each new one an occupancy query.
- **Fix:** `put -r` checks only a name that its own lookup finds new. After 4 new names, one listing of the directory replaces the queries. A directory below an empty one needs no request, and a resumed `sync --marker` none at all. The queries remain for new names in an occupied directory if the token cannot list, and beyond its first 100,000 entries.
- **Test:** `TestManyNamesBesideDirectories` covers the result, and the script the cost.
- **Cost:** None.
