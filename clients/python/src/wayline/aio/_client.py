"""The entry point and the queues. Each method has the meaning of its blocking namesake."""

import asyncio
import contextlib
import functools
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from typing import Any

from .. import _client, _group, _lease, _queue, _task
from .._background import REFUND_TIMEOUT, delay_exit, run_cleanup, start_thread
from .._clock import read_clock
from .._code_origin import get_package
from .._models import KeyInfo, Message, Refusal
from .._protocol import DEFAULT_TTL
from .._registration import WorkerSettings, run_handlers
from .._retry import DEFAULT_RETRY, RetryPolicy
from .._task_timer import DEFAULT_KILL_DELAY
from ._lease import Lease, Task
from ._threads import Wrapper, delay_exit_after_close, run_call, wrap_method
from ._worker import HandlerCall

# A cancelled worker waits this long, after its handlers, for its open calls and refunds.
_CANCELLATION_TIMEOUT = 5.0
_END_POLL_INTERVAL = 0.02


class Queue(Wrapper[_queue.Queue]):
    """Like `wayline.Queue`."""

    @property
    def name(self) -> str:
        return self._blocking.name

    enqueue = wrap_method(_queue.Queue.enqueue)
    enqueue_batch = wrap_method(_queue.Queue.enqueue_batch)
    ack = wrap_method(_queue.Queue.ack)
    nack = wrap_method(_queue.Queue.nack, ends_grant=True)
    extend = wrap_method(_queue.Queue.extend)
    get_status = wrap_method(_queue.Queue.get_status)
    configure = wrap_method(_queue.Queue.configure)
    pause = wrap_method(_queue.Queue.pause)
    resume = wrap_method(_queue.Queue.resume)
    purge = wrap_method(_queue.Queue.purge)
    redrive = wrap_method(_queue.Queue.redrive)
    list_messages = wrap_method(_queue.Queue.list_messages)
    redrive_messages = wrap_method(_queue.Queue.redrive_messages)
    delete_messages = wrap_method(_queue.Queue.delete_messages)
    delete = wrap_method(_queue.Queue.delete)

    async def dequeue(
        self, max_messages: int = 1, *, visibility: float = DEFAULT_TTL, wait: float | None = 0
    ) -> list[Message]:
        return await run_call(
            lambda: self._blocking.dequeue(max_messages, visibility=visibility, wait=wait),
            release=lambda messages: self._blocking.nack(messages, refund_attempt=True),
        )

    async def ack_and_dequeue(
        self, messages: Iterable[Message], max_messages: int = 1, *, visibility: float = DEFAULT_TTL
    ) -> tuple[list[Refusal], list[Message]]:
        return await run_call(
            lambda: self._blocking.ack_and_dequeue(messages, max_messages, visibility=visibility),
            release=lambda result: self._blocking.nack(result[1], refund_attempt=True),
        )

    async def receive_task(
        self, *, visibility: float = DEFAULT_TTL, wait: float | None = 0
    ) -> Task | None:
        task = await run_call(
            lambda: self._blocking.receive_task(visibility=visibility, wait=wait),
            release=lambda task: task._refund_attempt(None) if task else None,
        )
        return Task(task) if task else None

    async def run_worker(
        self,
        handler: Callable[[Task], Awaitable[object]],
        *,
        visibility: float = DEFAULT_TTL,
        stop: asyncio.Event | None = None,
        concurrency: int = 1,
        task_timeout: float | None = None,
        grace_period: float | None = None,
        kill_delay: float | None = DEFAULT_KILL_DELAY,
        retry: RetryPolicy = DEFAULT_RETRY,
    ) -> None:
        """Awaits `handler` for each task. It is cancelled at a loss and at `task_timeout`.

        Setting `stop` lets the running handlers finish, within any `grace_period`. Its end, or
        cancelling this coroutine, cancels them and refunds their attempts.
        """
        loop = asyncio.get_running_loop()
        cancelled = threading.Event()

        running_tasks: set[Task] = set()
        handled_tasks_by_thread: dict[int, _task.Task] = {}

        async def track_handler(task: Task) -> object:
            running_tasks.add(task)
            try:
                return await handler(task)
            finally:
                running_tasks.discard(task)

        def call_handler(task: _task.Task) -> object:
            completion = HandlerCall(loop, track_handler, task).run_handler(cancelled)
            handled_tasks_by_thread[threading.get_ident()] = task
            return completion

        call_handler.__module__ = get_package(handler)  # It identifies the application's code.

        def is_stopping() -> bool:
            return cancelled.is_set() or loop.is_closed() or (stop is not None and stop.is_set())

        registration = self._blocking._create_registration(
            call_handler, visibility, task_timeout, retry
        )
        settings = WorkerSettings(concurrency, grace_period, kill_delay, uses_interrupt=False)
        result = start_thread(lambda: run_handlers([registration], settings, is_stopping))
        try:
            delay_exit_after_close(loop, result)
            await asyncio.wrap_future(result)
        except asyncio.CancelledError:
            cancelled.set()
            deadline = read_clock() + _CANCELLATION_TIMEOUT
            while not result.done() and (running_tasks or read_clock() < deadline):
                if running_tasks:
                    deadline = read_clock() + _CANCELLATION_TIMEOUT
                # asyncio.run cancels a second time, and the process would exit before the refunds.
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.sleep(_END_POLL_INTERVAL)
            if result.done():
                result.result()
            else:
                delay_exit(result, REFUND_TIMEOUT)
                # A completion can outlast the process. Only the first of it and a refund applies.
                for task in list(handled_tasks_by_thread.values()):
                    run_cleanup(functools.partial(task._refund_attempt, None))
            raise


class Group(Wrapper[_group.Group]):
    """Like `wayline.Group`."""

    @property
    def name(self) -> str:
        return self._blocking.name

    create = wrap_method(_group.Group.create)
    get_status = wrap_method(_group.Group.get_status)
    describe = wrap_method(_group.Group.describe)
    redrive = wrap_method(_group.Group.redrive)
    close = wrap_method(_group.Group.close)
    cancel = wrap_method(_group.Group.cancel)


class Client(Wrapper[_client.Client]):
    """Like `wayline.Client`, whose arguments it takes."""

    def __init__(self, endpoints: str | Iterable[str] | None = None, **options: Any) -> None:
        super().__init__(_client.Client(endpoints, **options))

    get_lease = wrap_method(_client.Client.get_lease)
    revoke_lease = wrap_method(_client.Client.revoke_lease)
    read_state = wrap_method(_client.Client.read_state)
    download_state = wrap_method(_client.Client.download_state)
    wait_for_state = wrap_method(_client.Client.wait_for_state)
    list_state_versions = wrap_method(_client.Client.list_state_versions)
    put_key_policy = wrap_method(_client.Client.put_key_policy)
    list_key_policies = wrap_method(_client.Client.list_key_policies)
    delete_key_policy = wrap_method(_client.Client.delete_key_policy)
    put_limit = wrap_method(_client.Client.put_limit)
    list_limits = wrap_method(_client.Client.list_limits)
    delete_limit = wrap_method(_client.Client.delete_limit)
    put_schedule = wrap_method(_client.Client.put_schedule)
    list_schedules = wrap_method(_client.Client.list_schedules)
    backfill_schedule = wrap_method(_client.Client.backfill_schedule)
    delete_schedule = wrap_method(_client.Client.delete_schedule)
    list_queues = wrap_method(_client.Client.list_queues)
    get_cluster_status = wrap_method(_client.Client.get_cluster_status)

    async def lease(
        self, key: str, *, ttl: float = DEFAULT_TTL, wait: float | None = None
    ) -> Lease:
        return Lease(
            await run_call(
                lambda: self._blocking.lease(key, ttl=ttl, wait=wait),
                release=_lease.Lease._send_release,
            )
        )

    async def list_keys(
        self, prefix: str = "", *, held: bool | None = None
    ) -> AsyncIterator[KeyInfo]:
        pages = self._blocking._list_key_pages(prefix, held)
        while (page := await run_call(lambda: next(pages, None))) is not None:
            for key in page:
                yield key

    async def list_groups(
        self,
        prefix: str = "",
        *,
        state: _group.GroupState | Iterable[_group.GroupState] | None = None,
        older_than: float | None = None,
        newer_than: float | None = None,
    ) -> AsyncIterator[_group.GroupDescription]:
        caller = self._blocking._caller
        pages = _group.list_group_pages(caller, prefix, state, older_than, newer_than)
        while (page := await run_call(lambda: next(pages, None))) is not None:
            for group in page:
                yield group

    def get_queue(self, name: str) -> Queue:
        return Queue(self._blocking.get_queue(name))

    def get_group(self, name: str) -> Group:
        return Group(self._blocking.get_group(name))

    def close(self) -> None:
        self._blocking.close()

    async def __aenter__(self) -> "Client":
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()
