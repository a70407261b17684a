"""A replacement for threading.Condition that a signal handler may use at any time."""

import queue
import time
from collections.abc import Callable


class Notifier:
    """It has no lock. With a Condition, a handler that waits too can consume the notification of the call that it has interrupted."""

    def __init__(self) -> None:
        self._waiters: set[queue.SimpleQueue[None]] = set()

    def notify_all(self) -> None:
        for waiter in self._waiters.copy():
            waiter.put(None)

    def wait_until(self, predicate: Callable[[], bool], timeout_seconds: float | None = None) -> bool:
        """Return the last result of predicate, which is False only after timeout_seconds."""
        deadline = None if timeout_seconds is None else time.monotonic() + timeout_seconds
        waiter: queue.SimpleQueue[None] = queue.SimpleQueue()
        self._waiters.add(waiter)
        try:
            while not predicate():
                waiter.get(timeout=None if deadline is None else max(deadline - time.monotonic(), 0))
        except queue.Empty:
            return predicate()
        finally:
            self._waiters.discard(waiter)
        return True
