# A service's stop lost written frames

- **Found by:** a model acting as a tester.
- **How it showed:** SIGTERM reached all processes of a program that handled it. Up to 40 of 60 written frames were not stored.
- **Cause:** The child was protected only from the terminal's signals, and canceled its stream.
- **Fix:** The child ignores SIGTERM, SIGINT and SIGHUP, and ends with its stdin. `close` keeps waiting after a handler's `sys.exit`. See [the design](../python-errors.md).
- **Test:** `check_signals_to_every_process` and `check_exit_in_a_signal_handler_during_close` in test_conditions.py.
- **Cost:** Only SIGKILL or SIGQUIT ends the child from outside.
