"""Waiting for a condition on a thread that can get an exception at any bytecode."""

import math
import queue
from collections.abc import Callable

from ._clock import read_clock

# A wait's timeout stops while the machine is suspended, so a waiter reads the clock this often.
_MAX_WAIT_DURATION = 1.0


class Notifier:
    """Has no lock. `Condition`, `Event` and `Semaphore` take theirs in Python code, where
    `KeyboardInterrupt` or a `task_timeout` can leave it held.
    """

    def __init__(self) -> None:
        self._waiters: set[queue.SimpleQueue[None]] = set()

    def notify_all(self) -> None:
        """Can be called from a finalizer or a signal handler."""
        for waiter in self._waiters.copy():
            waiter.put(None)

    def wait_for(self, is_met: Callable[[], object], timeout: float = math.inf) -> bool:
        """Returns False if `is_met` is still false after `timeout` seconds."""
        deadline = read_clock() + timeout
        waiter: queue.SimpleQueue[None] = queue.SimpleQueue()
        try:
            self._waiters.add(waiter)
            while not is_met():
                if (remaining := deadline - read_clock()) <= 0:
                    return False
                try:
                    waiter.get(timeout=min(remaining, _MAX_WAIT_DURATION))
                except queue.Empty:
                    continue
            return True
        finally:
            self._waiters.discard(waiter)
