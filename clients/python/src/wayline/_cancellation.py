"""Tells a blocking call that the coroutine or child process which waited for it has left."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from contextvars import ContextVar


class Cancellation:
    def __init__(self, is_requested: Callable[[], bool] = lambda: False) -> None:
        self._is_requested = is_requested
        self._lock = threading.Lock()

    @property
    def is_cancelled(self) -> bool:
        return self._is_requested()

    def cancel(self) -> None:
        """Once this returns, no block of `exclude_cancellation` runs for the call."""
        with self._lock:
            self._is_requested = lambda: True


current_cancellation: ContextVar[Cancellation | None] = ContextVar("cancellation", default=None)


def is_call_cancelled() -> bool:
    return (cancellation := current_cancellation.get()) is not None and cancellation.is_cancelled


def check_cancellation() -> None:
    if is_call_cancelled():
        raise ValueError("the call was cancelled")


@contextlib.contextmanager
def exclude_cancellation() -> Iterator[None]:
    """Runs a short block wholly before the cancellation of this call, or raises `ValueError`."""
    cancellation = current_cancellation.get()
    with cancellation._lock if cancellation else contextlib.nullcontext():
        check_cancellation()
        yield
