"""What a handler's return value means."""

import asyncio
import functools
import inspect
import io
import reprlib
import subprocess
import threading
from collections import UserList, deque
from collections.abc import AsyncIterator, Iterable, Iterator
from concurrent.futures import Future
from multiprocessing.pool import AsyncResult
from multiprocessing.process import BaseProcess

from ._models import Completion, FollowUp

_REPORT_TYPES: tuple[type[Iterable[object]], ...] = (
    dict,
    set,
    frozenset,
    deque,
    UserList,
    type({}.keys()),
    type({}.values()),
)


class DeferredWorkError(TypeError):
    """Ends the worker, because the handler would fail every task in the same way."""

    def __init__(self, cause: str) -> None:
        super().__init__(
            f"handler {cause}, so its return does not mean that the work is done; wait for the"
            " work in the handler, for example with asyncio.run()"
        )


def check_finished(result: object) -> None:
    if _is_deferred_work(result):
        if inspect.iscoroutine(result):
            result.close()
        raise DeferredWorkError(f"returned {result!r}")


def create_completion(result: object) -> Completion:
    return (
        result
        if isinstance(result, Completion)
        else Completion(follow_ups=_list_follow_ups(result))
    )


def _list_follow_ups(result: object) -> list[FollowUp]:
    """Refuses any other value, because it may be a state or follow-ups that would be dropped."""
    match result:
        case None:
            return []
        case FollowUp():
            return [result]
    members = _list_members(result, ignores_failure=False)
    if members is None or isinstance(result, dict):
        raise TypeError(
            f"handler returned {type(result).__name__} {reprlib.repr(result)}; expected None, a"
            " Completion, a FollowUp or a list of FollowUp"
        )
    return [follow_up for member in members for follow_up in _list_follow_ups(member)]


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
