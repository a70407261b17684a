# late-1: a listing described a superseded object whose later record was lost

- **Found by:** a model acting as a tester.
- **How it showed:** A gap was waived, a name took new bytes on the slot's next owner, the gap was restored, and the later record was lost. `get` was `data_lost`, but `ls` gave the old size and SHA-256.
- **Cause:** Of two chains' entries of one name, the client kept the one with the later time. An unreadable entry has no time.
- **Fix:** An unreadable entry takes precedence, unless the map's handovers show that its chain owned the slot only before the other one. Letting it always win would mark a readable object whose superseded record is lost.
- **Test:** `TestListingKeepsAnUnreadableEntryUnlessItIsSuperseded`.
- **Limits:** Listed entries have no log position. If a slot has returned to a chain, the unreadable entry wins even if it is the earlier one, and a client whose map has the first handover but lacks the return can still choose the superseded entry. Two readable entries are still ordered by time.
