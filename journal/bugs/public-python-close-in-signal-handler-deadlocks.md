# A stream's close deadlocked in a signal handler

- **Found by:** a model acting as a tester.
- **How it showed:** The signal arrived during `write`, and the program needed SIGKILL.
- **Cause:** `close` waited for the lock that the interrupted `write` held.
- **Fix:** `close` and `flush` work in a handler. The interrupted `write` raises `ValueError`, and a reentrant one `RuntimeError`. See [the design](../python-errors.md).
- **Test:** `check_close_in_a_signal_handler` and `check_close_at_every_line` in test_conditions.py.
- **Cost:** About 1 µs per `write`, and one descriptor.
