"""The ways to raise an exception in a running handler."""

import contextlib
import importlib
import math
import signal
import threading
from collections.abc import Callable
from types import FrameType
from typing import Any, ClassVar

from ._clock import read_clock
from ._frames import get_thread_frame
from ._gevent import is_gevent_active
from ._locks import create_reentrant_lock

_MAX_INTERRUPT_DELAY = 2.0
_REPEAT_DELAY = 1.0
_CPU_TIMER_INTERVAL = 0.25
# Handlers and their libraries often use SIGALRM themselves.
_SIGNAL = signal.SIGVTALRM


class HandlerInterrupt(BaseException):
    """Not an `Exception`, so that a handler's retry loop does not swallow it."""


class Interrupter:
    """Is created on the handler's thread. This base class serves a handler that polls."""

    def __init__(self) -> None:
        self.has_raised = False
        self._lock = create_reentrant_lock()
        self._is_armed = True
        self._due_at = -math.inf
        self._deferral_end = math.inf

    def send_interrupt(self) -> None:
        """Call it repeatedly. It does nothing while an earlier interrupt is being handled."""
        with self._lock:
            if self._is_due():
                self._deliver_interrupt()

    def disarm(self) -> None:
        """No exception is raised after this. It can itself get one, so call it twice."""
        with self._lock:
            self._is_armed = False

    def close(self) -> None:
        """Restores what the constructor has changed."""

    def _deliver_interrupt(self) -> None:
        pass

    def _is_due(self) -> bool:
        return self._is_armed and read_clock() >= self._due_at

    def _can_raise_in(self, frame: FrameType | None) -> bool:
        self._deferral_end = min(self._deferral_end, read_clock() + _MAX_INTERRUPT_DELAY)
        return self._is_due() and (not _may_leak_lock(frame) or read_clock() >= self._deferral_end)

    def _create_error_type(self) -> type[HandlerInterrupt]:
        """The end of its instance shows that a finalizer or a bare `except` has swallowed it."""
        interrupter = self
        self.has_raised, self._due_at, self._deferral_end = True, math.inf, math.inf

        class TimeoutInterrupt(HandlerInterrupt):
            def __del__(self) -> None:
                interrupter._due_at = read_clock() + _REPEAT_DELAY

        return TimeoutInterrupt


class _SignalInterrupter(Interrupter):
    """For the main thread, where it also ends a blocking call."""

    def __init__(self) -> None:
        super().__init__()
        self._thread_id = threading.get_ident()
        self._previous_handler = signal.signal(_SIGNAL, self._handle_signal)

    def close(self) -> None:
        signal.signal(_SIGNAL, self._previous_handler)

    def _deliver_interrupt(self) -> None:
        signal.pthread_kill(self._thread_id, _SIGNAL)

    def _handle_signal(self, number: int, frame: FrameType | None) -> None:
        if self._can_raise_in(frame):
            raise self._create_error_type()


class _ThreadInterrupter(Interrupter):
    """The thread gets the exception when it next runs Python code."""

    def __init__(self) -> None:
        super().__init__()
        self._thread_id = threading.get_ident()

    def disarm(self) -> None:
        super().disarm()
        if self.has_raised:
            _set_async_exception(self._thread_id, None)

    def _deliver_interrupt(self) -> None:
        if self._can_raise_in(get_thread_frame(self._thread_id)):
            _set_async_exception(self._thread_id, self._create_error_type())


class _GreenletInterrupter(Interrupter):
    """For gevent. The hub throws into a handler that waits. While one computes, no other greenlet
    runs, so a timer of CPU time makes it check `is_overdue` itself.
    """

    _instances_by_greenlet: ClassVar[dict[object, "_GreenletInterrupter"]] = {}
    _previous_handler: ClassVar[Any] = None

    def __init__(self, is_overdue: Callable[[], bool]) -> None:
        super().__init__()
        self._gevent = importlib.import_module("gevent")
        self._greenlet = self._gevent.getcurrent()
        self._is_overdue = is_overdue
        with contextlib.suppress(ValueError):  # This hub is not on the main thread.
            if not self._instances_by_greenlet:
                previous_handler = signal.signal(_SIGNAL, self._handle_signal)
                _GreenletInterrupter._previous_handler = previous_handler
                signal.setitimer(signal.ITIMER_VIRTUAL, _CPU_TIMER_INTERVAL, _CPU_TIMER_INTERVAL)
            self._instances_by_greenlet[self._greenlet] = self

    def close(self) -> None:
        instances = self._instances_by_greenlet
        if instances.pop(self._greenlet, None) and not instances:
            signal.setitimer(signal.ITIMER_VIRTUAL, 0)
            with contextlib.suppress(ValueError):
                signal.signal(_SIGNAL, _GreenletInterrupter._previous_handler)

    def _deliver_interrupt(self) -> None:
        self._gevent.get_hub().loop.run_callback(self._throw_error)

    def _throw_error(self) -> None:
        if self._can_raise_in(self._greenlet.gr_frame):
            self._greenlet.throw(self._create_error_type())

    def _handle_signal(self, number: int, frame: FrameType | None) -> None:
        current = self._instances_by_greenlet.get(self._gevent.getcurrent())
        if current and current._is_overdue() and current._can_raise_in(frame):
            raise current._create_error_type()


def create_interrupter(is_overdue: Callable[[], bool]) -> Interrupter:
    if is_gevent_active():
        return _GreenletInterrupter(is_overdue)
    is_main_thread = threading.current_thread() is threading.main_thread()
    return _SignalInterrupter() if is_main_thread else _ThreadInterrupter()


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
