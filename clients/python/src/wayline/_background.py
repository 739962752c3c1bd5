"""Calls that go on after their caller has left, and for which the process's exit waits."""

import concurrent.futures
import contextlib
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

from ._locks import create_reentrant_lock

# The seconds for which the exit waits for a release or refund that no server has answered.
REFUND_TIMEOUT = 3.0
THREAD_START_DELAY = 0.25

_T = TypeVar("_T")


class ThreadStartError(RuntimeError):
    """The process is at its limit of threads, or is shutting down."""


class _ThreadStarter:
    """Starts threads after a delay, which spares a short task the cost of one."""

    def __init__(self) -> None:
        self._reset_state()
        os.register_at_fork(after_in_child=self._reset_state)

    def schedule_start(self, start: Callable[[], object]) -> None:
        """`start` must not raise."""
        with self._lock:
            if not self._starts:
                timer = threading.Timer(THREAD_START_DELAY, self._start_threads)
                timer.daemon = True
                timer.start()
            self._starts.append(start)

    def _reset_state(self) -> None:
        self._lock = create_reentrant_lock()  # A signal handler can acquire a lease.
        self._starts: list[Callable[[], object]] = []

    def _start_threads(self) -> None:
        with self._lock:
            starts, self._starts = self._starts, []
        for start in starts:
            start()


thread_starter = _ThreadStarter()


def start_thread(function: Callable[[], _T], result: Future[_T] | None = None) -> Future[_T]:
    """Uses no pool, because long polls would fill one and delay the completions behind them.

    A caller that can be interrupted during the thread's start passes its own `result`.
    """
    result = result or Future()
    result.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            result.set_result(function())
        except BaseException as error:
            result.set_exception(error)

    try:
        threading.Thread(target=run_function, name="wayline-call", daemon=True).start()
    except RuntimeError as error:
        result.set_exception(error)
        raise ThreadStartError(str(error)) from error
    return result


def delay_exit(result: Future[Any], timeout: float) -> None:
    """Keeps the process from exiting until `result` is done, for at most `timeout` seconds."""
    # Unlike atexit, a thread that is no daemon also delays the exit of a multiprocessing child.
    arguments = ([result], timeout)
    with contextlib.suppress(RuntimeError):  # The interpreter is shutting down.
        threading.Thread(
            target=concurrent.futures.wait, args=arguments, name="wayline-exit", daemon=False
        ).start()


def run_cleanup(function: Callable[[], object], exit_delay: float = REFUND_TIMEOUT) -> None:
    """Runs `function` in the background, and ignores its exception."""
    try:
        delay_exit(start_thread(function), exit_delay)
    except ThreadStartError:
        with contextlib.suppress(Exception):
            function()
