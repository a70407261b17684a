# After the restore of one chain, `sync` refused its own runs

- **Found by:** a model acting as a tester.
- **How it showed:** 6 of 12 runs stayed incomplete with exit code 5, because their lists were in the gap and other objects were not.
- **Cause:** A flagged absence of the list counted as proof that the objects were foreign.
- **Fix:** If the absence is flagged, and the state directory has a list of that name which is a part of the tree, `sync` proceeds as with `--merge`. Without a marker, its record of stored files is the evidence. The flag alone would not do: a waiver lasts, so any run could then join any name without a list.
- **Test:** `TestSyncStoresAgainWhatARestoreHasLost`.
- **Cost:** If the tree has grown, the search for its list reads all saved lists.
