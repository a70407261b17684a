# K9: a forked map version lasted until the next change

- **Found by:** the developers, who had recorded it in journal/slot-handover.md.
- **How it showed:** Not reproduced with processes. After a rollback, two maps could have one version, and the slots of a handover in only one of them stayed unavailable.
- **Cause:** Servers and clients compare only versions.
- **Fix:** A server compares its map with the registry's at the first poll after 10 s. If they differ, it commits the registry's content as the next version. Heads then publish missing handovers, as after any change. Other edits that only the abandoned map had must be repeated.
- **Test:** `TestR16ForkedMapVersionIsSuperseded`, whose fork has no handover.
- **Cost:** Each server reads the whole map every 10 to 15 s.
- **Failed attempts:** None.
