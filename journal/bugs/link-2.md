# link-2: `sync` refused its own unfinished run after an earlier marker was rewritten

- **Found by:** a model acting as a tester. The fix of [stream-3](stream-3.md) caused it. No release had it.
- **How it showed:** An interrupted pass with a later marker had stored the earlier one as an ordinary file. The instrument rewrote that with the same bytes, and the next pass exited with 5.
- **Cause:** `checkEarlierMarker` took any stored earlier marker with another modification time for the end of another run.
- **Fix:** If this directory's state file has the stored time, `checkEarlierAttempts` applies instead: the directory must still have every stored file of those attempts.
- **Test:** `TestSync/rewritten_earlier_marker` in test/cli. It fails without the fix, and checks that a directory without a stored file is refused. The tester's script passed.
- **Cost:** Such a pass reads the stored files once more. Without the state file, which a finished pass deletes, the refusal remains.
- **Failed attempts:** Only skipping the check was rejected on paper: a reservation without a time would then compare nothing.
