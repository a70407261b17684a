# A spool with invalid marks and a deleted segment restarted at frame 0

- **Found by:** a model acting as a tester of the fixes to streams.
- **How it showed:** It was a lead, which a unit test confirmed: the spool opened as a new one, so its producer would repeat stored frames.
- **Cause:** Invalid marks were treated like none.
- **Fix:** With invalid marks, the start fails with `data lost` if there is no segment, or if the segments end below the count of stored frames. No unsaved frame is left in either case.
- **Test:** `TestNextFrameDoesNotGoBackWithInvalidMarksAndADeletedSegment`.
- **Cost:** An operator must move such a spool away. If these faults take only unsaved frames and an older segment stays, nothing shows them.
