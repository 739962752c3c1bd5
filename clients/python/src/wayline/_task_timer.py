"""Ends a handler that exceeds its `task_timeout` or `grace_period`. See journal/bad-workers.md."""

import contextlib
import math
import signal
import threading
from collections.abc import Callable

from ._clock import read_clock
from ._renewer import logger
from ._task import Task

_MIN_WAIT_DURATION = 0.01
_MAX_WAIT_DURATION = 0.25
# Handlers and their libraries often use SIGALRM themselves.
_SIGNAL = signal.SIGVTALRM


class _TimeoutInterrupt(BaseException):
    """Not an `Exception`, so that a handler's retry loop does not swallow it."""


class TaskTimer:
    """Calls a handler once on this thread, and raises an exception in it at the timeout.

    On the main thread that also ends a blocking call. Another thread gets the exception when it
    next runs Python code.
    """

    def __init__(
        self, task: Task, timeout: float, is_grace_period_over: Callable[[], bool]
    ) -> None:
        self._task = task
        self._is_grace_period_over = is_grace_period_over
        self._timeout_at = task._renewer.read_running_clock() + timeout
        self._error = TimeoutError(f"the handler exceeded its task_timeout of {timeout} s")
        self._thread_id = threading.get_ident()
        self._uses_signal = threading.current_thread() is threading.main_thread()
        self._lock = threading.Lock()
        self._returned = threading.Event()

    def call_handler(self, handler: Callable[[Task], object]) -> object:
        """Raises `TimeoutError` after the timeout, whatever the handler has returned."""
        if self._uses_signal:
            previous_handler = signal.signal(_SIGNAL, self._handle_signal)
        watcher = threading.Thread(target=self._watch_handler, name="wayline-timer", daemon=True)
        try:
            try:
                watcher.start()
                result = handler(self._task)
            finally:
                self._disarm_timer()
        except (_TimeoutInterrupt, Exception) as error:
            if self._task._has_timed_out:
                raise self._error.with_traceback(error.__traceback__) from None
            raise
        finally:
            self._disarm_timer()  # The one interrupt may have ended the first call.
            if self._uses_signal:
                signal.signal(_SIGNAL, previous_handler)
        if self._task._has_timed_out:
            raise self._error
        return result

    def _get_remaining(self) -> float:
        return self._timeout_at - self._task._renewer.read_running_clock()

    def _watch_handler(self) -> None:
        deadline = math.inf
        while (remaining := min(self._get_remaining(), deadline - read_clock())) > 0:
            if self._is_grace_period_over():
                break
            if self._task._is_interrupted():
                # The running clock of a lost lease stands still, but its handler can hang too.
                deadline = read_clock() + remaining
            if self._returned.wait(min(max(remaining, _MIN_WAIT_DURATION), _MAX_WAIT_DURATION)):
                return
        with self._lock:
            if self._returned.is_set():
                return
            if remaining > 0:
                self._task._was_stopped = True
                self._error = TimeoutError("the worker was stopped, and its grace_period has ended")
            self._task._has_timed_out = True
            self._task._renewer.stop(str(self._error))
            if self._uses_signal:
                signal.pthread_kill(self._thread_id, _SIGNAL)
            else:
                _set_async_exception(self._thread_id, _TimeoutInterrupt)
        # A handler that goes on may rely on the lease until its validity ends.
        if not self._returned.wait(self._task._renewer.expires_at - read_clock()):
            logger.error("task with key %r is still running: %s", self._task.key, self._error)
            self._task._fail_attempt(self._error)

    def _handle_signal(self, *arguments: object) -> None:
        if not self._returned.is_set():
            raise _TimeoutInterrupt

    def _disarm_timer(self) -> None:
        if self._task._renewer.is_inherited():
            return
        with self._lock:
            self._returned.set()
            if not self._task._has_timed_out:
                # A handler that held the GIL has kept the watcher from running.
                self._task._has_timed_out = self._get_remaining() <= 0
            elif not self._uses_signal:
                _set_async_exception(self._thread_id, None)


def _set_async_exception(thread_id: int, error_type: type[BaseException] | None) -> None:
    """None withdraws a pending exception. Does nothing without CPython's `ctypes.pythonapi`."""
    with contextlib.suppress(ImportError, AttributeError):
        import ctypes

        argument = ctypes.py_object(error_type) if error_type else None
        ctypes.pythonapi.PyThreadState_SetAsyncExc(ctypes.c_ulong(thread_id), argument)
