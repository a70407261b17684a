# instrument-12: `sync --watch` dropped settled versions

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** Of 8 versions of a file, 4 were stored.
- **Cause:** Each stored version doubled the path's settle time.
- **Fix:** Only staging, with a marker, doubles it.
- **Test:** `TestLocalFiles/every_settled_version`.
- **Script:** its wait for `compare` needs `--accept-derived-names` since K5. A copy with that flag passes.
- **Cost:** Without a marker, every settled version takes space, as documented.
- **Failed attempts:** None.
