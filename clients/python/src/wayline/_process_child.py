"""What runs in a handler's process: the handler, on a task that forwards its calls."""

import contextlib
import fcntl
import itertools
import os
import pickle
import signal
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from pathlib import Path
from types import TracebackType
from typing import Any

from ._background import start_thread
from ._clock import read_clock
from ._errors import LeaseLostError
from ._fork_signals import record_sigterm_handler
from ._handler_results import check_finished, create_completion
from ._handler_work import mark_explicit_environments
from ._models import Completion
from ._notifier import Notifier
from ._process_protocol import Failure, Job, Result, TaskCall, create_failure, pickle_message
from ._protocol import compute_wait_deadline
from ._result_tracker import ResultTracker
from ._task import Task
from ._tracing import capture_trace_context

_POLL_INTERVAL = 1.0


@dataclass
class _Exchange:
    request: bytes
    has_started: bool = False
    is_cancelled: bool = False
    replies: list[object] = field(default_factory=list)


class _CallChannel:
    """Exchanges each call on a thread of its own.

    A signal handler's exception would otherwise leave part of a request unsent, or a reply for the
    next call to read.
    """

    def __init__(self, connection: Connection, cancellations: Connection) -> None:
        self._connection: Connection | None = connection
        self._cancellations = cancellations
        self._lock = threading.Lock()
        self._notifier = Notifier()
        self._exchanges: deque[_Exchange] = deque()

    def send_call(self, call: TaskCall) -> object:
        exchange = _Exchange(pickle_message(call))
        try:
            self._exchanges.append(exchange)
            start_thread(self._send_queued_calls)
            self._notifier.wait_for(lambda: exchange.replies)
        except BaseException:
            # The handler goes on, and can now change a file that the call reads or writes.
            exchange.is_cancelled = True
            if exchange.has_started and not exchange.replies:
                self._cancellations.send(call.number)
            raise
        return exchange.replies[0]

    def close(self) -> None:
        with self._lock:
            self._connection = None

    def _send_queued_calls(self) -> None:
        with self._lock:
            while self._exchanges:
                exchange = self._exchanges.popleft()
                exchange.has_started = True
                if not exchange.is_cancelled:
                    exchange.replies.append(self._exchange_request(exchange.request))
                    self._notifier.notify_all()

    def _exchange_request(self, request: bytes) -> object:
        try:
            if not self._connection:
                raise LeaseLostError("the task's handler has returned", "FENCED")
            self._connection.send_bytes(request)
            self._connection.poll(None)  # Under gevent, this lets other greenlets run.
            return self._connection.recv()
        except Exception as error:
            return Failure(error, "", [])


class _RemoteTask:
    """Has the public members of `Task`."""

    _call_numbers = itertools.count()

    def __init__(self, channel: _CallChannel, job: Job) -> None:
        vars(self).update(job.task_fields or {})
        self._channel = channel
        self._process_id = os.getpid()
        self._result_tracker = ResultTracker()
        self._trace_injector = None
        if job.trace_injector:
            with contextlib.suppress(Exception):  # The worker's process then calls it.
                self._trace_injector = pickle.loads(job.trace_injector)

    def add_loss_callback(self, callback: Callable[[], object]) -> None:
        raise TypeError('with isolation="process", a loss kills the process, so no callback runs')

    def wait_for_loss(self, timeout: float | None = None) -> bool:
        """Polls, because a call that waits would keep the connection from the other threads."""
        deadline = compute_wait_deadline(timeout)
        with contextlib.suppress(LeaseLostError):  # The handler has returned.
            while not self._call_task("wait_for_loss", 0):
                if (remaining := deadline - read_clock()) <= 0:
                    return False
                time.sleep(min(remaining, _POLL_INTERVAL))
            return True
        return False

    def __enter__(self) -> "_RemoteTask":
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        if error is None and self._result_tracker.has_pending_result:
            return
        if os.getpid() == self._process_id:
            self._call_task(
                "__exit__", None, None if error is None else create_failure(error), None
            )

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_") or not hasattr(Task, name):
            raise AttributeError(f"a task has no attribute {name!r}")
        if isinstance(getattr(Task, name), property):
            return self._call_task(name)
        return lambda *args, **kwargs: self._call_task(name, *args, **kwargs)

    def _call_task(self, name: str, /, *args: object, **kwargs: object) -> object:
        if os.getpid() != self._process_id:  # It shares the connection.
            raise LeaseLostError("the task belongs to the parent of this fork", "FENCED")
        is_download = name.startswith("download_")
        call = TaskCall(
            next(self._call_numbers),
            name,
            tuple(_make_portable(value, is_download) for value in args),
            {key: _make_portable(value, is_download) for key, value in kwargs.items()},
            self._capture_trace_context() if name == "complete" else None,
        )
        if isinstance(reply := self._channel.send_call(call), Failure):
            raise reply.error
        return reply

    def _capture_trace_context(self) -> dict[str, str] | None:
        """Returns None to have the worker's process call the injector.

        Its tracer does not exist in this process if it is set up under the `__main__` guard.
        """
        if self._trace_injector:
            with contextlib.suppress(Exception):
                return capture_trace_context(self._trace_injector)
        return None


def serve_jobs(connection: Connection, cancellations: Connection, lifeline: Connection) -> None:
    _exit_with_parent(lifeline)
    # A service manager signals every process, and the worker then lets its handlers finish.
    # Unlike SIG_IGN, a function is not inherited by the programs that the handler executes.
    signal.signal(signal.SIGTERM, lambda *_: None)
    record_sigterm_handler(applies_to_all_forks=True)
    mark_explicit_environments()
    with contextlib.suppress(EOFError):
        while True:
            job: Job = connection.recv()
            if job.task_fields is None:
                with contextlib.suppress(Exception):  # The call raises it again.
                    pickle.loads(job.handler)
                connection.send(None)
                continue
            task = _RemoteTask(_CallChannel(connection, cancellations), job)
            try:
                # A returned temporary file lasts as long as `value`, which is until the next job.
                with task._result_tracker.track_handler():
                    value = pickle.loads(job.handler)(task)
                if os.getpid() != task._process_id:
                    return
                reply = pickle_message(_create_result(task, value))
            except BaseException as error:
                if os.getpid() != task._process_id:
                    raise
                reply = pickle_message(create_failure(error))
            task._channel.close()
            connection.send_bytes(reply)


def _create_result(task: _RemoteTask, value: object) -> Result:
    check_finished(value)
    try:
        completion = create_completion(value)
    except TypeError:
        if task._call_task("_needs_completion"):
            raise
        task._call_task("_report_dropped_result")
        completion = Completion()
    follow_ups = list(completion.follow_ups)
    return Result(
        Completion(_make_portable(completion.state), follow_ups=follow_ups),
        task._capture_trace_context() if follow_ups else None,
    )


def _make_portable(value: Any, is_path: bool = False) -> Any:
    """The worker's process has another directory and `/dev/fd`. An iterator cannot be pickled."""
    if is_path or isinstance(value, os.PathLike):
        path = Path(value)
        return path.parent.resolve() / path.name
    return list(value) if isinstance(value, Iterator) else value


def _exit_with_parent(lifeline: Connection) -> None:
    """Has the kernel kill this process and its subprocesses when the pipe's writer closes it."""
    os.setsid()  # Ctrl-C is for the worker, which lets its handlers finish.
    signal.signal(signal.SIGIO, lambda *_: os.killpg(0, signal.SIGKILL))
    if hasattr(fcntl, "F_SETSIG"):  # Unlike that handler, it does not need the GIL.
        fcntl.fcntl(lifeline, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(lifeline, fcntl.F_SETOWN, -os.getpid())
    fcntl.fcntl(lifeline, fcntl.F_SETFL, os.O_ASYNC)
    if lifeline.poll():
        os.killpg(0, signal.SIGKILL)
