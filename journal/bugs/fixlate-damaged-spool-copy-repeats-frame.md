# A copy of a damaged spool repeated an acknowledged frame

- **Found by:** a model acting as a tester of the fixes to streams.
- **How it showed:** One bit of the last part's header was flipped, and the spool was copied. The copy named frame 4 as the next, and `cat` returned it twice.
- **Cause:** A copy ignored the marked end, and ended at its last valid header.
- **Fix:** It [keeps the marked end](../spool-damage.md#a-copy-of-a-spool-in-use) if the newest segment has an invalid header, or if every marked frame is stored. A truncated copy with unsent frames still looks like one that was made in use.
- **Test:** `TestCopyWithDamageKeepsTheMarkedEnd`.
- **Cost:** A copy that was made in use, and ends inside a part's header, can report a false loss.
