# A reader's close in a signal handler failed the iteration

- **Found by:** a model acting as a tester.
- **How it showed:** The iteration raised `OSError` with EBADF.
- **Cause:** `close` released stdout, and Python repeated the interrupted read with that descriptor number.
- **Fix:** A descriptor is released only with the last reference to its file. See [the design](../python-errors.md).
- **Test:** `check_close_in_a_signal_handler` and `check_close_at_every_line` in test_conditions.py.
- **Cost:** None.
