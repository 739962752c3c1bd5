"""Runs a handler in a unit test, on a real `Task` and without a server."""

import asyncio
import contextvars
import inspect
import itertools
from collections.abc import Awaitable, Callable, Mapping
from typing import Any, cast

from . import aio
from ._background import start_thread
from ._caller import Caller
from ._clock import read_clock
from ._handler_results import check_finished, create_completion, has_result_to_commit
from ._memory_server import VISIBILITY, Attempt, MemoryServer, check_messages
from ._models import NewMessage, encode_message
from ._retry import DEFAULT_RETRY, RetryPolicy
from ._task import Task
from ._worker import return_failed_task

__all__ = ["Attempt", "HandlerTester"]


class HandlerTester:
    """Calls a blocking or async `handler` as a worker does, and keeps the keys' states in memory.

    A handler's exception is raised again, after `last_attempt` has recorded its effect.
    """

    def __init__(
        self, handler: Callable[[Any], object], *, retry: RetryPolicy = DEFAULT_RETRY
    ) -> None:
        self._handler = handler
        self._retry = retry
        self._server = MemoryServer()
        self._numbers = itertools.count(1)
        self._task: Task | None = None

    @property
    def last_attempt(self) -> Attempt:
        return self._server.attempt

    def set_state(self, key: str, data: bytes) -> None:
        self._server.store_state(key, data)

    def get_state(self, key: str) -> bytes | None:
        return self._server.get_state(key)

    def run_task(
        self,
        body: bytes = b"",
        *,
        key: str | None = "key",
        attributes: Mapping[str, str] | None = None,
        group: str | None = None,
    ) -> Attempt:
        """Runs the first attempt of a new message. With a `key` of None, it is no task."""
        message = encode_message(NewMessage(body, key=key, attributes=attributes, group=group))
        check_messages([message])
        self._server.delivery = {**message, "message_id": f"0-{next(self._numbers)}", "attempt": 0}
        return self._run_attempt()

    def retry_task(self) -> Attempt:
        """Runs the next attempt of the last message, which gets that one's progress and error."""
        if not self._server.delivery or self.last_attempt.ending != "retried":
            raise ValueError("the last message has no further attempt")
        return self._run_attempt()

    def revoke_lease(self) -> None:
        """Ends the running attempt's lease. Call it from a mock that the handler uses."""
        if not self._task:
            raise ValueError("no attempt is running")
        self._task._renewer.stop("the test has revoked it")

    def _run_attempt(self) -> Attempt:
        delivery = self._server.create_delivery(next(self._numbers))
        task = Task(cast(Caller, self._server), "", delivery, read_clock(), VISIBILITY)
        task._retry = self._retry
        try:
            with task:
                self._task = task
                try:
                    with task._result_tracker.track_handler():
                        result = self._call_handler(task)
                    check_finished(result)
                except BaseException as error:
                    return_failed_task(task, error)
                    raise
                if task._needs_completion:
                    task._send_completion(create_completion(result))
                elif has_result_to_commit(result):
                    task._report_dropped_result()
        finally:
            self._task = None
        return self.last_attempt

    def _call_handler(self, task: Task) -> object:
        """Only a call shows that a lambda is async. Its first coroutine has the blocking task."""
        handler = self._handler
        if not any(map(inspect.iscoroutinefunction, [handler, type(handler).__call__])):
            result = handler(task)
            if not inspect.iscoroutine(result):
                return result
            result.close()

        async def await_handler() -> object:
            return await cast(Awaitable[object], handler(aio.Task(task)))

        try:
            asyncio.get_running_loop()
        except RuntimeError:
            pass
        else:  # The test is async itself.
            run = contextvars.copy_context().run
            return start_thread(lambda: run(asyncio.run, await_handler())).result()
        return asyncio.run(await_handler())
