"""Records whether a running handler has created a `FollowUp` or a `Completion`.

In `with task: return FollowUp(...)`, the block cannot see the value, and ends before the worker
gets it. So the block then leaves the completion to the worker.
"""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar

_current_tracker: ContextVar["ResultTracker | None"] = ContextVar("result_tracker", default=None)


class ResultTracker:
    def __init__(self) -> None:
        self._is_active = False
        self._has_result = False

    @property
    def has_pending_result(self) -> bool:
        return self._is_active and self._has_result

    @contextlib.contextmanager
    def track_handler(self) -> Iterator[None]:
        token = _current_tracker.set(self)
        self._is_active = True
        try:
            yield
        finally:
            self._is_active = False
            _current_tracker.reset(token)


def record_result() -> None:
    if tracker := _current_tracker.get():
        tracker._has_result = True
