# late-1: a listing described a superseded object whose later record was lost

- **Found by:** a model acting as a tester.
- **How it showed:** A gap was waived, a name took new bytes on the slot's next owner, the gap was restored, and the later record was lost. `get` was `data_lost`, but `ls` gave the old size and SHA-256.
- **Cause:** Of two chains' entries of one name, the client kept the one with the later time. An unreadable entry has no time.
- **First fix, replaced:** An unreadable entry took precedence unless the map's handovers showed that it was the earlier one. Two readable entries were still ordered by their heads' clocks, and an old map or a slot that had returned gave the wrong order.
- **Fix:** The client no longer orders entries. If two chains list one object, it reads the manifest as `get` does, and describes that. This costs a request for each such name, and those arise only from a waiver, a restore and a handover together.
- **Tests:** `TestR8ListingDescribesTheRecordThatAReadReturns`, `TestR8ListingDoesNotDescribeASupersededRecordInsteadOfALostOne`.
