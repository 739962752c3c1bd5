"""The loop of `Queue.run_worker`, and what a handler's return or exception means."""

import asyncio
import functools
import inspect
import io
import itertools
import math
import os
import signal
import subprocess
import threading
import traceback
from collections import UserList, deque
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass
from multiprocessing.pool import AsyncResult
from multiprocessing.process import BaseProcess

from ._background import REFUND_TIMEOUT, ThreadStartError, run_cleanup, start_thread
from ._backup import Slot
from ._clock import jitter
from ._consumer import Consumer
from ._errors import DataCorruptedError, OutcomeUnknownError, UnavailableError
from ._models import Completion
from ._notifier import Notifier
from ._renewer import logger
from ._task import Task
from ._task_timer import TaskTimer
from ._worker_group import WorkerGroup

# An idle worker notices its stop event after at most this many seconds.
_POLL_DURATION = 5.0
_STOP_POLL_INTERVAL = 0.1
_REPORT_TYPES: tuple[type[Iterable[object]], ...] = (
    dict,
    set,
    frozenset,
    deque,
    UserList,
    type({}.keys()),
    type({}.values()),
)


class _DeferredWorkError(TypeError):
    """Ends the worker, because the handler would fail every task in the same way."""

    def __init__(self, cause: str) -> None:
        super().__init__(
            f"handler {cause}, so its return does not mean that the work is done; wait for the"
            " work in the handler, for example with asyncio.run()"
        )


@dataclass
class Worker:
    queue_name: str
    consumer: Consumer
    handler: Callable[[Task], object]
    visibility: float
    task_timeout: float | None
    group: WorkerGroup
    backup_slot: Slot | None
    uses_interrupt: bool
    _polled_task: Task | None = None  # Set until the task's `with` block owns it.

    def run(self) -> None:
        if (
            inspect.iscoroutinefunction(self.handler)
            or inspect.isgeneratorfunction(self.handler)
            or inspect.isasyncgenfunction(self.handler)
        ):
            raise _DeferredWorkError("is a coroutine or generator function")
        process_id = os.getpid()  # A child that the handler forks must not become a second worker.
        try:
            self._process_tasks(process_id)
        except BaseException:
            # An interrupt can come anywhere between a reply and its task's `with`.
            if os.getpid() == process_id:
                self.consumer.refund_next_task()
                if task := self._polled_task:
                    run_cleanup(lambda: task._refund_attempt(None))
            raise

    def _process_tasks(self, process_id: int) -> None:
        task = None
        while (task or self.group.is_active()) and os.getpid() == process_id:
            if task is None:
                task = self._poll_task()
                continue
            try:
                task = self._process_task(task)
                self.group.record_success()
            except BaseException as error:
                if os.getpid() != process_id or _ends_worker(error):
                    raise
                assert task is not None
                logger.exception(
                    "attempt %d of message %s with key %r in queue %r failed",
                    task.attempt,
                    task.message_id,
                    task.key,
                    self.queue_name,
                )
                if not task._is_interrupted():
                    self.group.pause_after_failure(task.message_id)
                task = None

    def _poll_task(self) -> Task | None:
        self.consumer.end_completion()
        try:
            return self._receive_task()
        except (
            DataCorruptedError,
            OutcomeUnknownError,
            ThreadStartError,
            UnavailableError,
        ) as error:
            # A damaged object holds only some of the messages; the others are delivered.
            logger.warning("dequeue from queue %r failed: %s", self.queue_name, error)
            self.group.pause_loop(jitter.uniform(0, _POLL_DURATION))
            return None

    def _receive_task(self) -> Task | None:
        """Polls on another thread, so that a stop or a signal neither waits for a silent server
        nor discards a delivery that is on its way.
        """
        notifier, has_ended = Notifier(), False

        def run_poll() -> Task | None:
            nonlocal has_ended
            try:
                return self.consumer.receive_task(self.visibility, _POLL_DURATION)
            finally:
                has_ended = True
                notifier.notify_all()

        def refund_late_task() -> None:
            if task := poll.result():
                task._refund_attempt(None)

        poll: Future[Task | None] = Future()
        try:
            start_thread(run_poll, poll)
            while not has_ended and self.group.is_active():
                notifier.wait_for(lambda: has_ended, _STOP_POLL_INTERVAL)
            if notifier.wait_for(lambda: has_ended, _POLL_DURATION - _STOP_POLL_INTERVAL):
                self._polled_task = poll.result()
                return self._polled_task
        except BaseException:
            run_cleanup(refund_late_task, _POLL_DURATION + REFUND_TIMEOUT)
            raise
        run_cleanup(refund_late_task)
        return None

    def _process_task(self, task: Task) -> Task | None:
        """Returns the next task, if it came with the completion of `task`."""
        with task:
            self._polled_task = None
            self.consumer.end_completion()
            task._renewer.set_backup(self.backup_slot, self.task_timeout or math.inf)
            is_claimed = self.backup_slot and not self.backup_slot.end_call()
            # After a stop, its handler could outlast the grace period.
            if is_claimed or not self.group.is_active():
                task._refund_attempt(None)
                return None
            try:
                if self.task_timeout is None and self.group.grace_period is None:
                    result = self.handler(task)
                else:
                    timeout = self.task_timeout or math.inf
                    timer = TaskTimer(
                        task,
                        timeout,
                        self.group.is_grace_period_over,
                        uses_interrupt=self.uses_interrupt,
                    )
                    result = timer.call_handler(self.handler)
                if _is_deferred_work(result):
                    if inspect.iscoroutine(result):
                        result.close()
                    raise _DeferredWorkError(f"returned {result!r}")
            except BaseException as error:
                if _ends_worker(error):
                    task._refund_attempt(error)
                else:
                    task._fail_attempt(error)
                raise
            # Not earlier, because a handler could take the upload's error for a failure.
            task._is_grace_period_over = self.group.is_grace_period_over
            completion = result if isinstance(result, Completion) else Completion()
            if not task._needs_completion or task._renewer.is_inherited():
                return None
            if not self.group.is_active():
                task._send_completion(completion)
                return None
            return self.consumer.complete_and_receive(task, completion, self.visibility)


def _is_deferred_work(result: object) -> bool:
    """Returns whether `result` has work that has not ended. Raises the error of a failed future.

    A dict, set or deque is usually a report, so in one only work that is running counts.
    """
    remaining = [(result, False)]
    # A container can contain itself. Its reference here keeps its ID from being reused.
    visited: dict[tuple[int, bool], object] = {}
    while remaining:
        value, is_in_report = remaining.pop()
        if (id(value), is_in_report) in visited:
            continue
        if (members := _list_members(value, ignores_failure=is_in_report)) is not None:
            visited[id(value), is_in_report] = value
            is_in_report |= isinstance(value, _REPORT_TYPES)
            remaining.extend((member, is_in_report) for member in members)
        elif _is_running(value) or (not is_in_report and _is_unstarted(value)):
            return True
    return False


def _list_members(value: object, *, ignores_failure: bool) -> Iterable[object] | None:
    """Returns the members of a container or the result of a finished future, else None."""
    match value:
        case Future() | asyncio.Future() if value.done():
            is_ignored = ignores_failure and (value.cancelled() or value.exception() is not None)
            return [] if is_ignored else [value.result()]
        case AsyncResult() if value.ready():
            return [] if ignores_failure and not value.successful() else [value.get()]
        case dict():  # Another mapping, or an overridden method, can do I/O.
            return [*dict.keys(value), *dict.values(value)]
        case list() | tuple():
            return value
    return value if isinstance(value, _REPORT_TYPES) else None


def _is_running(value: object) -> bool:
    match value:
        case threading.Thread() | BaseProcess():
            return value.is_alive()
        case subprocess.Popen():
            return value.returncode is None
    return isinstance(value, Future | AsyncResult) or inspect.isawaitable(value)


def _is_unstarted(value: object) -> bool:
    match value:
        case io.IOBase():
            return False
        case threading.Thread() | BaseProcess():
            return value.ident is None
    is_lazy = isinstance(value, Iterator | AsyncIterator | functools.partial)
    return is_lazy or inspect.isroutine(value)


def _ends_worker(error: BaseException) -> bool:
    """`SystemExit` is a task's failure, as from argparse, unless a signal handler raised it."""
    if not isinstance(error, SystemExit):
        return isinstance(error, KeyboardInterrupt | _DeferredWorkError)
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    # The interpreter passes the interrupted frame to a signal handler. The handler may have
    # deleted that argument, or have unregistered itself, so either sign is sufficient.
    handler_codes = {
        getattr(signal.getsignal(number), "__code__", None) for number in signal.Signals
    }
    return any(
        frame.f_code in handler_codes
        or any(
            value is caller or (type(value) is tuple and any(item is caller for item in value))
            for value in frame.f_locals.values()
        )
        for caller, frame in itertools.pairwise(frames)
    )
