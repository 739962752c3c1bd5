"""Runs handlers in child processes, which a signal can end at any time.

The task stays in the worker's process, which renews it and performs the child's calls on it.
"""

import contextlib
import inspect
import multiprocessing
import os
import pickle
import signal
import threading
from collections.abc import Callable, Iterator
from typing import Any

from ._cancellation import Cancellation, current_cancellation
from ._clock import read_clock
from ._gevent import CooperativeConnection, is_gevent_active
from ._handler_work import adopt_process, record_work
from ._process_child import serve_jobs
from ._process_marker import MarkedJob
from ._process_protocol import Failure, Job, Result, TaskCall, create_failure
from ._task import Task

_EXIT_TIMEOUT = 5.0
# After this, a child's imports count toward the `task_timeout`.
_START_TIMEOUT = 300.0
_POLL_INTERVAL = 0.25
_STOP_EXIT_CODES = (-signal.SIGTERM, -signal.SIGINT)


class HandlerProcessError(RuntimeError):
    """The handler's process has ended during the call."""


class HandlerProcesses:
    """Starts a process for each concurrent call, and reuses it until a call fails."""

    def __init__(self) -> None:
        self._idle_children: list[_Child] = []
        self._children_by_thread: dict[int, _Child] = {}

    @contextlib.contextmanager
    def reserve_process(
        self, handler: Callable[[Task], object], task: Task, is_active: Callable[[], bool]
    ) -> Iterator[None]:
        """Surrounds `call_handler` and the completion, which reads a file that the child's next
        call could overwrite. Waits for the child's imports first.
        """
        deadline, thread_id = read_clock() + _START_TIMEOUT, threading.get_ident()

        def may_wait() -> bool:
            return is_active() and read_clock() < deadline and not task._is_interrupted()

        try:
            with contextlib.suppress(Exception):  # `call_handler` raises it again.
                while True:
                    child = self._children_by_thread[thread_id] = self._take_child()
                    child.load_handler(handler, may_wait)
                    # During its imports, a child also gets the signal that stops a worker.
                    if child.process.exitcode not in _STOP_EXIT_CODES or not may_wait():
                        break
                    self._children_by_thread.pop(thread_id).close()
            yield
        finally:
            if used_child := self._children_by_thread.pop(thread_id, None):
                # After a loss, the task's timer may still be about to kill it.
                if used_child.is_reusable and not task._is_interrupted():
                    self._idle_children.append(used_child)
                else:
                    used_child.close()

    def call_handler(self, handler: Callable[[Task], object], task: Task) -> object:
        thread_id = threading.get_ident()
        if thread_id not in self._children_by_thread:
            self._children_by_thread[thread_id] = self._take_child()
        return self._children_by_thread[thread_id].call_handler(handler, task)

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
        self.is_reusable = False
        self._is_loading = False
        self._loaded_handler_ids: set[int] = set()
        self._cancelled_call_number = -1
        # A fork would inherit the locks of the worker's other threads.
        context = multiprocessing.get_context("spawn")
        self._connection, child_connection = context.Pipe()
        for each in self._connection, child_connection:  # Those of gevent do not block.
            os.set_blocking(each.fileno(), True)
        if is_gevent_active():
            self._connection = CooperativeConnection(self._connection)
        self._cancellations, child_cancellations = context.Pipe(duplex=False)
        child_lifeline, self._lifeline = context.Pipe(duplex=False)
        self.process = context.Process(
            target=serve_jobs,
            args=(child_connection, child_cancellations, child_lifeline),
            name="wayline-handler",
        )
        with child_connection, child_cancellations, child_lifeline, record_work(None):
            self.process.start()

    def load_handler(self, handler: object, may_wait: Callable[[], bool]) -> None:
        if id(handler) in self._loaded_handler_ids:
            return
        job = Job(pickle.dumps(handler))
        self.is_reusable, self._is_loading = False, True
        try:
            self._connection.send(job)
            while not self._connection.poll(_POLL_INTERVAL):
                if not (may_wait() and self.process.is_alive()):
                    return
            self._connection.recv()
        except (EOFError, ConnectionError):
            self.process.join(_EXIT_TIMEOUT)
        else:
            self.is_reusable, self._is_loading = True, False
            self._loaded_handler_ids.add(id(handler))

    def call_handler(self, handler: Callable[[Task], object], task: Task) -> object:
        self.is_reusable = False
        marker = adopt_process(self.process)
        fields = {name: value for name, value in vars(task).items() if not name.startswith("_")}
        job = Job(pickle.dumps(MarkedJob(marker, handler)), fields, _pickle_injector(task))
        if backup_slot := task._renewer._backup:
            backup_slot.publish_process(self.process.pid)
        try:
            if self._is_loading:
                self._receive_message()
                self._is_loading = False
            self._connection.send(job)
            while isinstance(message := self._receive_message(), TaskCall):
                self._connection.send(self._perform_call(task, message))
        except (EOFError, ConnectionError):
            self.process.join(_EXIT_TIMEOUT)
            raise HandlerProcessError(
                f"the handler's process ended with exit code {self.process.exitcode}"
            ) from None
        finally:
            if backup_slot:
                backup_slot.publish_process(None)
        if isinstance(message, Failure):
            raise message.create_error(task._retry.permanent_errors)
        assert isinstance(message, Result)
        self.is_reusable = True
        task._trace_context = message.trace_context
        return message.completion

    def close(self) -> None:
        self._connection.close()
        if not self._is_loading:
            self.process.join(_EXIT_TIMEOUT)  # It runs its exit handlers.
        self._lifeline.close()
        self.process.kill()
        self.process.join()
        self._cancellations.close()

    def _receive_message(self) -> Any:
        # A fork of the child can keep the connection open after the child's end.
        while not self._connection.poll(_POLL_INTERVAL):
            if not self.process.is_alive() and not self._connection.poll():
                raise EOFError
        return self._connection.recv()

    def _perform_call(self, task: Task, call: TaskCall) -> object:
        token = current_cancellation.set(Cancellation(lambda: self._is_cancelled(call)))
        try:
            self._is_cancelled(call)  # This keeps the pipe from filling.
            task._trace_context = call.trace_context
            args = [
                each.create_error(task._retry.permanent_errors)
                if isinstance(each, Failure)
                else each
                for each in call.args
            ]
            value = getattr(task, call.name)
            return value(*args, **call.kwargs) if inspect.ismethod(value) else value
        except Exception as error:
            return create_failure(error)
        finally:
            current_cancellation.reset(token)

    def _is_cancelled(self, call: TaskCall) -> bool:
        try:
            while self._cancellations.poll():
                self._cancelled_call_number = self._cancellations.recv()
        except EOFError:  # The child has ended.
            return True
        return self._cancelled_call_number == call.number


def check_picklable(handler: Callable[[Task], object]) -> None:
    try:
        pickle.dumps(handler)
    except (pickle.PicklingError, AttributeError, TypeError) as error:
        raise TypeError(
            f'isolation="process" needs a handler that can be pickled, such as a function at the'
            f" top level of a module, not {handler!r}"
        ) from error


def _pickle_injector(task: Task) -> bytes | None:
    """Returns None if there is none, or only the worker's process can call it."""
    with contextlib.suppress(Exception):
        return pickle.dumps(injector) if (injector := task._caller.trace_injector) else None
    return None
