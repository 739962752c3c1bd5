"""Tells a blocking call that the coroutine which awaited it was cancelled."""

import contextlib
import threading
from collections.abc import Iterator
from contextvars import ContextVar


class Cancellation:
    def __init__(self) -> None:
        self.is_cancelled = False
        self._lock = threading.Lock()

    def cancel(self) -> None:
        """Once this returns, no block of `exclude_cancellation` runs for the call."""
        with self._lock:
            self.is_cancelled = True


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
