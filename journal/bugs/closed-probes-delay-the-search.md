# Closing unused connections delayed the search for a chain

- **Found by:** `TestAppendFindsTheOnlyChainThatIsNotPaused`, once a change had shifted its schedule. A model traced the budget's admissions.
- **How it showed:** With 19 of 20 chains paused, the search made no dial for 6 s, and the append took 30.1 s.
- **Cause:** Once some server answered, the client closed the silent connections of the chains that it had examined, one after the other. Each close delayed all dials in favor of a replacement that nothing needed.
- **Fix:** Only a connection that a call still uses delays the dials.
- **Test:** `TestClosingALostConnectionDelaysOtherDialsOnlyIfACallReplacesIt`.
- **Cost:** None.
