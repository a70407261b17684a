"""Runs the program's own code, which may need a lock that a signal handler keeps from being released (journal/python-errors.md)."""

import atexit
import inspect
import os
import queue
import sys
import threading
from collections.abc import Callable
from types import FrameType

from ._notifier import Notifier

# After this time without the end of a callback, its caller checks for a signal handler.
STALL_SECONDS = 1.0


class CallbackThread:
    """Calls functions in order, for one other thread. After an exception it calls no more."""

    def __init__(self, name: str) -> None:
        self._callbacks: queue.SimpleQueue[Callable[[], object] | None] = queue.SimpleQueue()
        self._progress = Notifier()
        self._submitted_count = self._finished_count = 0
        self._error: BaseException | None = None
        self._has_exit_hook = False
        self._owner_pid = os.getpid()
        self._thread = threading.Thread(target=self._run_callbacks, name=name, daemon=True)
        self._thread.start()

    @property
    def is_current(self) -> bool:
        return threading.current_thread() is self._thread

    def call(self, callback: Callable[[], object]) -> None:
        """Wait for callback, and raise its exception. If it stalls during a signal handler, leave it to finish by the exit of the process."""
        timeout_seconds = STALL_SECONDS if self._is_idle() else 0
        self._submitted_count += 1
        self._callbacks.put(callback)
        while not self._progress.wait_until(self._is_idle, timeout_seconds):
            if is_signal_handler_running():
                if not self._has_exit_hook:
                    self._has_exit_hook = True
                    atexit.register(self._finish_at_exit)
                return
            timeout_seconds = STALL_SECONDS
        if self._error:
            raise self._error

    def stop(self) -> None:
        """End the thread after the remaining callbacks."""
        self._callbacks.put(None)

    def _is_idle(self) -> bool:
        return self._finished_count == self._submitted_count

    def _finish_at_exit(self) -> None:
        if self._owner_pid == os.getpid():
            self._progress.wait_until(self._is_idle)
            if self._error:
                raise self._error

    def _run_callbacks(self) -> None:
        while callback := self._callbacks.get():
            try:
                if not self._error:
                    callback()
            except BaseException as error:
                self._error = error
            self._finished_count += 1
            self._progress.notify_all()


def is_signal_handler_running() -> bool:
    """Python has no such flag. A handler runs in the main thread, and gets its caller's frame as an argument.

    A handler may delete its arguments, so a call from logging to this package counts too.
    """
    frame: FrameType | None = sys._current_frames().get(threading.main_thread().ident or 0)
    has_entered_package = False
    while frame and frame.f_back:
        module_name = frame.f_globals.get("__name__", "")
        has_entered_package |= module_name.startswith("chainstore.")
        arguments = inspect.getargvalues(frame)
        values = [arguments.locals.get(name) for name in arguments.args]
        if arguments.varargs and isinstance(extra_values := arguments.locals.get(arguments.varargs), tuple):
            values += extra_values
        if (has_entered_package and module_name == "logging") or any(value is frame.f_back for value in values):
            return True
        frame = frame.f_back
    return False
