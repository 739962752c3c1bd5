"""A lock for a thread that can get `KeyboardInterrupt` or a `task_timeout` at any call."""

import _thread
import sys
import threading
from contextlib import AbstractContextManager

from ._gevent import is_gevent_active


class _InterruptSafeLock(_thread.RLock):  # type: ignore[misc]
    def __enter__(self) -> bool:  # type: ignore[override]
        results: list[bool] = []
        try:
            # One C call acquires and records it, so no exception can come between the two.
            results.extend(map(_thread.RLock.acquire, (self,)))
        except BaseException:
            if results:
                self.release()
            raise
        return True


def create_reentrant_lock() -> AbstractContextManager[bool, None]:
    """Returns a lock that `with` never leaves held after an asynchronous exception.

    Python 3.14 can raise one between a C `__enter__` and its block, but not after a Python one.
    """
    # All greenlets would own a lock of `_thread` together.
    is_needed = sys.version_info >= (3, 14) and not is_gevent_active()
    return _InterruptSafeLock() if is_needed else threading.RLock()
