# A signal handler's close waited for logging

- **Found by:** a model acting as a tester.
- **How it showed:** `close` never returned if the signal arrived inside logging, and the stream then warned.
- **Cause:** The thread that reads the exit code waited for the lock of the logging handler. `on_acknowledgment` had the same fault.
- **Fix:** [Logging and callbacks have their own threads](../python-errors.md#callbacks-during-a-signal-handler).
- **Test:** `check_close_in_a_handler_that_interrupts_logging` and `check_close_in_a_handler_that_interrupts_a_lock`.
- **Cost:** One or two more threads. Such a `close` takes 1 s longer.
