"""Runs the blocking client's calls on threads. See journal/decisions/python-client.md."""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import functools
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

from .._background import REFUND_TIMEOUT, delay_exit, run_cleanup, start_thread
from .._cancellation import Cancellation, current_cancellation
from .._protocol import MAX_POLL_DURATION

_LATE_GRANT_TIMEOUT = MAX_POLL_DURATION + REFUND_TIMEOUT
_CLOSE_POLL_INTERVAL = 0.25
_INTERRUPTS = (asyncio.CancelledError, KeyboardInterrupt, SystemExit)

_P = ParamSpec("_P")
_T = TypeVar("_T")
_Blocking = TypeVar("_Blocking")


class Wrapper(Generic[_Blocking]):
    def __init__(self, blocking: _Blocking) -> None:
        self._blocking = blocking


def wrap_method(
    method: Callable[Concatenate[Any, _P], _T], *, ends_grant: bool = False
) -> Callable[Concatenate[Any, _P], Coroutine[Any, Any, _T]]:
    """Turns a blocking method into a `Wrapper`'s coroutine method with the same signature."""

    @functools.wraps(method)
    async def call_method(wrapper: Wrapper[Any], /, *args: _P.args, **kwargs: _P.kwargs) -> _T:
        run = run_ending_call if ends_grant else run_call
        return await run(lambda: method(wrapper._blocking, *args, **kwargs))

    return call_method


async def run_call(call: Callable[[], _T], release: Callable[[_T], object] | None = None) -> _T:
    """Cancellation ends the retries and polls of `call`. `release` gets a late result."""
    cancellation = Cancellation()
    context = contextvars.copy_context()  # It has the current span of a trace.

    def run_cancellably() -> _T:
        current_cancellation.set(cancellation)
        return call()

    result: Future[_T] = Future()
    try:
        return await asyncio.wrap_future(start_thread(lambda: context.run(run_cancellably), result))
    except _INTERRUPTS:
        cancellation.cancel()
        if release:
            run_cleanup(lambda: release(result.result()), _LATE_GRANT_TIMEOUT)
        raise


async def run_ending_call(call: Callable[[], _T]) -> _T:
    """Unlike `run_call`, this goes on after a cancellation, and the process's exit waits for it."""
    result: Future[_T] = Future()
    try:
        return await asyncio.wrap_future(start_thread(call, result))
    except _INTERRUPTS:
        delay_exit(result, REFUND_TIMEOUT)
        raise


def delay_exit_after_close(loop: asyncio.AbstractEventLoop, result: Future[Any]) -> None:
    """Like `delay_exit`, from the time at which `loop` is closed.

    An interrupt can close the loop without resuming the coroutine that awaits `result`.
    """

    def wait_for_result() -> None:
        while not loop.is_closed() and threading.main_thread().is_alive():
            if concurrent.futures.wait([result], _CLOSE_POLL_INTERVAL).done:
                return
        if loop.is_closed():
            concurrent.futures.wait([result], REFUND_TIMEOUT)

    with contextlib.suppress(RuntimeError):  # No thread can start.
        threading.Thread(target=wait_for_result, name="wayline-exit", daemon=False).start()
