"""Ends a handler that exceeds its `task_timeout` or `grace_period`. See journal/bad-workers.md."""

import asyncio
import contextlib
import math
import signal
import threading
from collections.abc import Callable
from types import FrameType

from ._clock import read_clock
from ._frames import get_thread_frame
from ._locks import create_reentrant_lock
from ._notifier import Notifier
from ._renewer import logger
from ._task import Task

_MIN_WAIT_DURATION = 0.01
_MAX_WAIT_DURATION = 0.25
_MAX_INTERRUPT_DELAY = 2.0
# Handlers and their libraries often use SIGALRM themselves.
_SIGNAL = signal.SIGVTALRM


class _TimeoutInterrupt(BaseException):
    """Not an `Exception`, so that a handler's retry loop does not swallow it."""


class TaskTimer:
    """Calls a handler once on this thread, and raises an exception in it at the timeout.

    On the main thread that also ends a blocking call. Another thread gets the exception when it
    next runs Python code. With `uses_interrupt` false, the handler polls for the timeout instead.
    """

    def __init__(
        self,
        task: Task,
        timeout: float,
        is_grace_period_over: Callable[[], bool],
        *,
        uses_interrupt: bool,
    ) -> None:
        self._task = task
        self._is_grace_period_over = is_grace_period_over
        self._timeout_at = task._renewer.read_running_clock() + timeout
        self._error = TimeoutError(f"the handler exceeded its task_timeout of {timeout} s")
        self._thread_id = threading.get_ident()
        self._uses_interrupt = uses_interrupt
        self._uses_signal = uses_interrupt and threading.current_thread() is threading.main_thread()
        self._lock = create_reentrant_lock()
        self._notifier = Notifier()
        self._has_returned = False
        self._was_interrupted = False
        self._interrupt_deadline = math.inf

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
        except (_TimeoutInterrupt, Exception, asyncio.CancelledError) as error:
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
            if self._task._renewer.peek_remaining() is None:
                # The running clock of an ended lease stands still, but its handler can hang too.
                deadline = read_clock() + remaining
            if self._wait_for_return(min(max(remaining, _MIN_WAIT_DURATION), _MAX_WAIT_DURATION)):
                return
        with self._lock:
            if self._has_returned:
                return
            if remaining > 0:
                self._task._was_stopped = True
                self._error = TimeoutError("the worker was stopped, and its grace_period has ended")
            self._task._has_timed_out = True
            self._task._renewer.stop(str(self._error))
        self._interrupt_deadline = read_clock() + _MAX_INTERRUPT_DELAY
        # A handler that goes on may rely on the lease until its validity ends.
        expires_at = self._task._renewer.expires_at
        while self._uses_interrupt and not self._was_interrupted:
            # A main thread in a long C call keeps the last signal pending.
            is_last = read_clock() >= self._interrupt_deadline
            self._send_interrupt()
            if is_last or self._wait_for_return(_MIN_WAIT_DURATION):
                break
        if not self._wait_for_return(expires_at - read_clock()):
            logger.error("task with key %r is still running: %s", self._task.key, self._error)
            self._task._fail_attempt(self._error)

    def _wait_for_return(self, timeout: float) -> bool:
        return self._notifier.wait_for(lambda: self._has_returned, timeout)

    def _send_interrupt(self) -> None:
        with self._lock:
            if self._has_returned:
                return
            if self._uses_signal:
                signal.pthread_kill(self._thread_id, _SIGNAL)
            elif self._is_interruptible(get_thread_frame(self._thread_id)):
                self._was_interrupted = True
                _set_async_exception(self._thread_id, _TimeoutInterrupt)

    def _handle_signal(self, number: int, frame: FrameType | None) -> None:
        if not (self._has_returned or self._was_interrupted) and self._is_interruptible(frame):
            self._was_interrupted = True
            raise _TimeoutInterrupt

    def _is_interruptible(self, frame: FrameType | None) -> bool:
        return not _may_leak_lock(frame) or read_clock() >= self._interrupt_deadline

    def _disarm_timer(self) -> None:
        if self._task._renewer.is_inherited():
            return
        with self._lock:
            self._has_returned = True
            self._notifier.notify_all()
            if not self._task._has_timed_out:
                # A handler that held the GIL has kept the watcher from running.
                self._task._has_timed_out = self._get_remaining() <= 0
            elif self._was_interrupted and not self._uses_signal:
                _set_async_exception(self._thread_id, None)


def _may_leak_lock(frame: FrameType | None) -> bool:
    """Returns whether `frame` can be between taking a lock and the `try` that releases it."""
    if frame is None:
        return False
    module, function = frame.f_globals.get("__name__"), frame.f_code.co_name
    return module == "logging" or (module == "threading" and function in ("__enter__", "__exit__"))


def _set_async_exception(thread_id: int, error_type: type[BaseException] | None) -> None:
    """None withdraws a pending exception. Does nothing without CPython's `ctypes.pythonapi`."""
    with contextlib.suppress(ImportError, AttributeError):
        import ctypes

        argument = ctypes.py_object(error_type) if error_type else None
        ctypes.pythonapi.PyThreadState_SetAsyncExc(ctypes.c_ulong(thread_id), argument)
