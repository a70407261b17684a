# Each restart of a spool stored its acknowledged frames again, and used up a raised quota

- **Found by:** a model acting as a tester.
- **How it showed:** A quota refused frame 40. After each raise by 15 MB, the next run stored 15 MB of copies, and failed again.
- **Cause:** A start resent the whole oldest segment.
- **Fix:** A run that ends by an error or a signal records its first frame without an acknowledgment in the marks.
- **Rejected:** Starting at the count of stored frames. That precedes the acknowledgments, so after a crash some frames would never get one.
- **Test:** `TestFinalTrimLeavesNoAcknowledgedFrameToResend`. The tester's script exits with 0.
- **Cost:** One sync. After a crash, up to one segment is still sent again, once.
