"""Runs coroutine handlers for the blocking worker."""

import asyncio
import threading
from collections.abc import Awaitable, Callable

from .. import _task
from .._task_timer import HandlerCancelledError
from ._lease import Task

_POLL_INTERVAL = 0.1


class HandlerCall:
    """One call of a handler on the event loop, for which a worker's thread waits."""

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        handler: Callable[[Task], Awaitable[object]],
        task: _task.Task,
    ) -> None:
        self._loop = loop
        self._handler = handler
        self._task = task
        self._ended = threading.Event()
        self._result: object = None
        self._error: BaseException | None = asyncio.CancelledError()

    def run_handler(self, worker_cancelled: threading.Event) -> object:
        """Cancels the handler with the worker, at the loss of its lease and at its timeout."""
        if worker_cancelled.is_set():
            self._task._refund_attempt(None)
            return None
        self._loop.call_soon_threadsafe(self._start_handler)
        was_cancelled = False
        while not self._ended.wait(_POLL_INTERVAL):
            if self._loop.is_closed():  # The handler never runs again.
                self._task._was_stopped = True
                raise RuntimeError("the event loop was closed while a handler was running")
            is_over = self._task._is_interrupted() or self._task._is_taken_over
            if (is_over or worker_cancelled.is_set()) and not was_cancelled:
                was_cancelled = True
                self._loop.call_soon_threadsafe(lambda: self._asyncio_task.cancel())
        # A handler that suppresses its cancellation has not finished its work either.
        if worker_cancelled.is_set() and (self._error or was_cancelled):
            raise HandlerCancelledError from self._error
        if self._error:
            raise self._error
        return self._result

    def _start_handler(self) -> None:
        self._asyncio_task = self._loop.create_task(self._call_handler())
        self._asyncio_task.add_done_callback(lambda _: self._ended.set())

    async def _call_handler(self) -> None:
        try:
            self._result = await self._handler(Task(self._task))
            self._error = None
        except BaseException as error:  # A SystemExit would otherwise end the event loop.
            self._error = error
