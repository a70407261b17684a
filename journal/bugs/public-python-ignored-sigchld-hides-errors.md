# An ignored SIGCHLD turned failures into successes

- **Found by:** a model acting as a tester.
- **How it showed:** A refused stream closed normally, an unwritten range was `b""`, and a stopped cluster had no frames.
- **Cause:** `Popen.wait` returns 0 if the status is gone.
- **Fix:** The child states its exit code, and a missing one is an error. `close` checks the acknowledgments, and `read_range` the length. See [the design](../python-errors.md).
- **Test:** `check_ignored_sigchld` in test_conditions.py, and `test_exit_status_is_no_evidence`.
- **Cost:** None.
