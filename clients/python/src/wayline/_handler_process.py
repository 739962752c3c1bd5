"""Runs handlers in child processes, which a signal can end at any time.

The task stays in the worker's process, which renews it and performs the child's calls on it.
"""

import contextlib
import fcntl
import inspect
import multiprocessing
import os
import pickle
import signal
import threading
import time
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple, cast

from ._clock import read_clock
from ._error_text import format_error
from ._errors import LeaseLostError
from ._handler_results import check_finished, create_completion
from ._handler_work import adopt_process, record_work
from ._models import Completion
from ._process_marker import MarkedJob
from ._protocol import compute_wait_deadline
from ._task import Task

_EXIT_TIMEOUT = 5.0
_POLL_INTERVAL = 1.0


class HandlerProcessError(RuntimeError):
    """The handler's process has ended during the call."""


class RemoteTracebackError(Exception):
    """The text of an exception in the handler's process."""


class _TaskCall(NamedTuple):
    name: str
    args: tuple[object, ...]
    kwargs: dict[str, object]


class _Failure(NamedTuple):
    error: BaseException
    text: str


class _ErrorCopy(NamedTuple):
    error_type: type
    message: str

    def __reduce__(self) -> tuple[object, ...]:
        return _copy_error, (self.error_type, self.message)


class HandlerProcesses:
    """Starts a process for each concurrent call, and reuses it until a call fails."""

    def __init__(self) -> None:
        self._idle_children: list[_Child] = []
        self._children_by_thread: dict[int, _Child] = {}

    def call_handler(self, handler: Callable[[Task], object], task: Task) -> Completion:
        child = self._children_by_thread[threading.get_ident()] = self._take_child()
        return child.call_handler(handler, task)

    def end_call(self) -> None:
        """Follows each call on its thread, once its timer can no longer signal the process."""
        if child := self._children_by_thread.pop(threading.get_ident(), None):
            if child.has_succeeded:
                self._idle_children.append(child)
            else:
                child.close()

    def close(self) -> None:
        for child in self._idle_children:
            child.close()

    def _take_child(self) -> "_Child":
        with contextlib.suppress(IndexError):
            while not (child := self._idle_children.pop()).process.is_alive():
                child.close()
            return child
        return _Child()


class _Child:
    def __init__(self) -> None:
        self.has_succeeded = False
        # A fork would inherit the locks of the worker's other threads.
        context = multiprocessing.get_context("spawn")
        self._connection, child_connection = context.Pipe()
        child_lifeline, self._lifeline = context.Pipe(duplex=False)
        self.process = context.Process(
            target=_serve_calls, args=(child_connection, child_lifeline), name="wayline-handler"
        )
        with child_connection, child_lifeline, record_work(None):
            self.process.start()

    def call_handler(self, handler: Callable[[Task], object], task: Task) -> Completion:
        self.has_succeeded = False
        marker = adopt_process(self.process)
        fields = {name: value for name, value in vars(task).items() if not name.startswith("_")}
        if backup_slot := task._renewer._backup:
            backup_slot.publish_process(self.process.pid)
        try:
            self._connection.send((pickle.dumps(MarkedJob(marker, handler)), fields))
            while isinstance(message := self._receive_message(), _TaskCall):
                self._connection.send(_perform_call(task, message))
        except (EOFError, ConnectionError):
            self.process.join(_EXIT_TIMEOUT)
            raise HandlerProcessError(
                f"the handler's process ended with exit code {self.process.exitcode}"
            ) from None
        finally:
            if backup_slot:
                backup_slot.publish_process(None)
        if isinstance(message, _Failure):
            raise message.error from RemoteTracebackError(message.text)
        self.has_succeeded = True
        return message

    def close(self) -> None:
        self._connection.close()
        self.process.join(_EXIT_TIMEOUT)  # It runs its exit handlers.
        self._lifeline.close()
        self.process.kill()
        self.process.join()

    def _receive_message(self) -> "_TaskCall | _Failure | Completion":
        # A fork of the child can keep the connection open after the child's end.
        while not self._connection.poll(_POLL_INTERVAL):
            if not self.process.is_alive() and not self._connection.poll():
                raise EOFError
        message: _TaskCall | _Failure | Completion = self._connection.recv()
        return message


def check_picklable(handler: Callable[[Task], object]) -> None:
    try:
        pickle.dumps(handler)
    except (pickle.PicklingError, AttributeError, TypeError) as error:
        raise TypeError(
            f'isolation="process" needs a handler that can be pickled, such as a function at the'
            f" top level of a module, not {handler!r}"
        ) from error


def _perform_call(task: Task, call: _TaskCall) -> object:
    try:
        value = getattr(task, call.name)
        return value(*call.args, **call.kwargs) if inspect.ismethod(value) else value
    except Exception as error:
        return _create_failure(error)


def _create_failure(error: BaseException) -> _Failure:
    """Keeps the type of an exception that pickle cannot copy, as one with its own constructor."""
    text = format_error(error)
    for candidate in [error, *(_ErrorCopy(base, str(error)) for base in type(error).mro())]:
        with contextlib.suppress(Exception):
            if str(pickle.loads(pickle.dumps(candidate))) == str(error):
                return _Failure(cast(BaseException, candidate), text)
    raise error


def _copy_error(error_type: type[BaseException], message: str) -> BaseException:
    return error_type.__new__(error_type, message)


class _RemoteTask:
    """Has the public members of `Task`."""

    def __init__(self, connection: Connection, fields: dict[str, object]) -> None:
        vars(self).update(fields)
        self._connection: Connection | None = connection
        self._lock = threading.Lock()
        self._process_id = os.getpid()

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

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_") or not hasattr(Task, name):
            raise AttributeError(f"a task has no attribute {name!r}")
        if isinstance(getattr(Task, name), property):
            return self._call_task(name)
        return lambda *args, **kwargs: self._call_task(name, *args, **kwargs)

    def _call_task(self, name: str, /, *args: object, **kwargs: object) -> object:
        is_download = name.startswith("download_")
        call = _TaskCall(
            name,
            tuple(_make_portable(value, is_download) for value in args),
            {key: _make_portable(value, is_download) for key, value in kwargs.items()},
        )
        if os.getpid() != self._process_id:  # It shares the connection.
            raise LeaseLostError("the task belongs to the parent of this fork", "FENCED")
        with self._lock:
            if not self._connection:
                raise LeaseLostError("the task's handler has returned", "FENCED")
            self._connection.send(call)
            result = self._connection.recv()
        if isinstance(result, _Failure):
            raise result.error
        return result

    def _end_calls(self) -> None:
        with self._lock:
            self._connection = None


def _make_portable(value: Any, is_path: bool = False) -> Any:
    """The worker's process can have another directory, and an iterator cannot be pickled."""
    if is_path or isinstance(value, os.PathLike):
        return Path(value).absolute()
    if isinstance(value, memoryview):
        return bytes(value)
    return list(value) if isinstance(value, Iterator) else value


def _serve_calls(connection: Connection, lifeline: Connection) -> None:
    _exit_with_parent(lifeline)
    # A service manager signals every process, and the worker then lets its handlers finish.
    # Unlike SIG_IGN, a function is not inherited by subprocesses.
    signal.signal(signal.SIGTERM, lambda *_: None)
    with contextlib.suppress(EOFError):
        while True:
            job, fields = connection.recv()
            task = _RemoteTask(connection, fields)
            result: Completion | _Failure
            try:
                handler = pickle.loads(job)
                value = handler(task)
                if os.getpid() != task._process_id:
                    return
                check_finished(value)
                completion = create_completion(value)
                state = _make_portable(completion.state)
                result = Completion(state, follow_ups=list(completion.follow_ups))
            except BaseException as error:
                if os.getpid() != task._process_id:
                    raise
                result = _create_failure(error)
            task._end_calls()
            connection.send(result)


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
