"""The worker for several queues."""

import contextlib
import dataclasses
import functools
import threading
from collections.abc import Callable
from typing import Literal

from ._client import Client
from ._handler_process import HandlerProcesses, check_picklable
from ._protocol import DEFAULT_TTL
from ._registration import Registration, WorkerSettings, run_handlers
from ._retry import DEFAULT_RETRY, RetryPolicy
from ._task import Task
from ._task_timer import DEFAULT_KILL_DELAY


class Worker:
    """Runs at most `concurrency` handlers at a time, over all its queues.

    Queues with a backlog get equal shares. With `isolation="process"`, handlers run in child
    processes, which are killed at a timeout and replaced after a failure. The other arguments are
    those of `Queue.run_worker`.
    """

    def __init__(
        self,
        client: Client,
        *,
        concurrency: int = 1,
        isolation: Literal["thread", "process"] = "thread",
        grace_period: float | None = None,
        kill_delay: float | None = DEFAULT_KILL_DELAY,
    ) -> None:
        if isolation not in ("thread", "process"):
            raise ValueError(f'isolation must be "thread" or "process", not {isolation!r}')
        self._client = client
        self._uses_processes = isolation == "process"
        self._settings = WorkerSettings(concurrency, grace_period, kill_delay)
        self._registrations: dict[str, Registration] = {}

    def register_handler(
        self,
        queue_name: str,
        handler: Callable[[Task], object],
        *,
        visibility: float = DEFAULT_TTL,
        task_timeout: float | None = None,
        retry: RetryPolicy = DEFAULT_RETRY,
    ) -> None:
        if queue_name in self._registrations:
            raise ValueError(f"queue {queue_name!r} already has a handler")
        queue = self._client.get_queue(queue_name)
        registration = queue._create_registration(handler, visibility, task_timeout, retry)
        if self._uses_processes:
            check_picklable(handler)
        self._registrations[queue_name] = registration

    def run(self, stop: threading.Event | None = None) -> None:
        """Calls the handlers that are registered now, until `stop` is set."""
        if not (registrations := list(self._registrations.values())):
            raise ValueError("the worker has no handler; call register_handler first")
        with contextlib.closing(HandlerProcesses()) as processes:
            if self._uses_processes:
                registrations = [
                    dataclasses.replace(
                        each,
                        handler=functools.partial(processes.call_handler, each.handler),
                        reserve_process=functools.partial(processes.reserve_process, each.handler),
                    )
                    for each in registrations
                ]
            run_handlers(registrations, self._settings, (stop or threading.Event()).is_set)
