"""Runs the blocking client's calls on threads. See journal/python-client.md."""

import asyncio
import contextlib
import functools
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

from .._cancellation import Cancellation, current_cancellation
from .._errors import WaylineError

_P = ParamSpec("_P")
_T = TypeVar("_T")
_Blocking = TypeVar("_Blocking")


class Wrapper(Generic[_Blocking]):
    def __init__(self, blocking: _Blocking) -> None:
        self._blocking = blocking


def wrap_method(
    method: Callable[Concatenate[Any, _P], _T],
) -> Callable[Concatenate[Any, _P], Coroutine[Any, Any, _T]]:
    """Turns a blocking method into a `Wrapper`'s coroutine method with the same signature."""

    @functools.wraps(method)
    async def call_method(wrapper: Wrapper[Any], /, *args: _P.args, **kwargs: _P.kwargs) -> _T:
        return await run_call(lambda: method(wrapper._blocking, *args, **kwargs))

    return call_method


async def run_call(call: Callable[[], _T], release: Callable[[_T], object] | None = None) -> _T:
    """Cancellation ends the retries and polls of `call`. `release` gets a late result."""
    cancellation = Cancellation()

    def run_cancellably() -> _T:
        current_cancellation.set(cancellation)
        return call()

    def release_result() -> None:
        with contextlib.suppress(WaylineError, ValueError):
            if release:
                release(result.result())

    result = start_thread(run_cancellably)
    try:
        return await asyncio.wrap_future(result)
    except asyncio.CancelledError:
        cancellation.cancel()
        start_thread(release_result)
        raise


def start_thread(function: Callable[[], _T]) -> Future[_T]:
    """Uses no pool, because long polls would fill one and delay the completions behind them."""
    result: Future[_T] = Future()
    result.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            result.set_result(function())
        except BaseException as error:
            result.set_exception(error)

    threading.Thread(target=run_function, name="wayline-call", daemon=True).start()
    return result
