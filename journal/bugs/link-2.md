# link-2: `sync` refused its own unfinished run after an earlier marker was rewritten (open)

- **Found by:** a model acting as a tester. The fix of [stream-3](stream-3.md) caused it. No release had it.
- **How it showed:** An interrupted pass with a later marker had stored the earlier one as an ordinary file. The instrument rewrote that with the same bytes, and the next pass exited with 5.
- **Cause:** `checkEarlierMarker` took any stored earlier marker with another modification time for the end of another run.
- **Fix:** None. The run can be stored under another `NAME`.
- **Test:** `link_rewritten_earlier_marker_blocks_unfinished_run.py` in test/knownbugs, expected to fail.
- **Failed attempts:** Accepting a stored time that this directory's state file has merged two runs ([root-2](root-2.md)), and was undone with its test. Only skipping the check was rejected on paper:
  a reservation without a time would then compare nothing.
