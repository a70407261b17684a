# link-2: `sync` refused its own unfinished run after an earlier marker was rewritten

- **Found by:** a model acting as a tester. The fix of [stream-3](stream-3.md) caused it. No release had it.
- **How it showed:** An interrupted pass with a later marker had stored the earlier one as an ordinary file. The instrument rewrote that with the same bytes, and the next pass exited with 5.
- **Cause:** `checkEarlierMarker` took any stored earlier marker with another modification time for the end of another run.
- **Fix:** [The list of a run](../run-identity.md) has no time and no marker option, so a file with the same bytes changes nothing, and a later marker is a late file.
- **Test:** `TestRunIdentity/rewritten_earlier_marker` in test/cli. It fails on the earlier code.
- **Failed attempts:** Accepting a stored time that this directory's state file has merged two runs ([root-2](root-2.md)), and was undone with its test. Only skipping the check was rejected on paper:
  a reservation without a time would then compare nothing.
