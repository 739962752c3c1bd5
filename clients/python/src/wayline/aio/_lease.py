"""Handles for held keys and deliveries."""

import asyncio
import contextlib
from collections.abc import Callable
from types import TracebackType
from typing import TypeVar

from .. import _lease, _task
from .._models import StateInfo
from ._threads import Wrapper, run_call, run_ending_call, wrap_method

_Handle = TypeVar("_Handle", _lease.Lease, _task.Task)


class _LeaseHandle(Wrapper[_Handle]):
    def __init__(self, blocking: _Handle) -> None:
        self._blocking: _Handle = blocking
        self.key: str = blocking.key
        self.token: int = blocking.token
        self.initial_state: StateInfo | None = blocking.initial_state

    @property
    def is_valid(self) -> bool:
        return self._blocking.is_valid

    @property
    def remaining(self) -> float:
        return self._blocking.remaining

    async def check_valid(self) -> None:
        """Waits while the lease is suspended. Raises `LeaseLostError` if it has ended."""
        renewer = self._blocking._renewer
        if renewer.is_cancelled or renewer.may_have_ended() or not renewer.peek_remaining():
            await run_call(self._blocking.check_valid)

    def add_loss_callback(self, callback: Callable[[], object]) -> None:
        """Like `wayline.Lease.add_loss_callback`, but `callback` runs on the event loop."""
        loop = asyncio.get_running_loop()

        def schedule_callback() -> None:
            with contextlib.suppress(RuntimeError):  # The loop is closed.
                loop.call_soon_threadsafe(callback)

        self._blocking.add_loss_callback(schedule_callback)

    read_state = wrap_method(_lease.LeaseHandle.read_state)
    download_state = wrap_method(_lease.LeaseHandle.download_state)
    write_state = wrap_method(_lease.LeaseHandle.write_state)
    delete_state = wrap_method(_lease.LeaseHandle.delete_state)

    async def __aexit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        await run_ending_call(lambda: self._blocking.__exit__(error_type, error, traceback))


class Lease(_LeaseHandle[_lease.Lease]):
    """Like `wayline.Lease`, for `async with`."""

    release = wrap_method(_lease.Lease.release, ends_grant=True)
    write_state_and_release = wrap_method(_lease.Lease.write_state_and_release)

    async def __aenter__(self) -> "Lease":
        return self


class Task(_LeaseHandle[_task.Task]):
    """Like `wayline.Task`, for `async with`."""

    def __init__(self, blocking: _task.Task) -> None:
        super().__init__(blocking)
        self.message_id = blocking.message_id
        self.body = blocking.body
        self.attributes = blocking.attributes
        self.group = blocking.group
        self.attempt = blocking.attempt
        self.last_error = blocking.last_error

    @property
    def is_cancelled(self) -> bool:
        return self._blocking.is_cancelled

    read_progress = wrap_method(_task.Task.read_progress)
    download_progress = wrap_method(_task.Task.download_progress)
    complete = wrap_method(_task.Task.complete)
    nack = wrap_method(_task.Task.nack, ends_grant=True)

    async def __aenter__(self) -> "Task":
        return self
