"""What a handler's return value means."""

import asyncio
import dataclasses
import functools
import gc
import inspect
import io
import itertools
import logging
import reprlib
import subprocess
import threading
from collections import UserList, deque
from collections.abc import AsyncIterator, Iterable, Iterator
from concurrent.futures import Future
from multiprocessing.pool import AsyncResult
from multiprocessing.process import BaseProcess
from types import (
    BuiltinFunctionType,
    CoroutineType,
    FrameType,
    FunctionType,
    GeneratorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any

from ._gevent import get_gevent_result, is_gevent_future, is_gevent_group
from ._lease import LeaseHandle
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
# These hold code or a shared service, and through them most of the program's objects.
_OPAQUE_TYPES = (
    type,
    ModuleType,
    FunctionType,
    BuiltinFunctionType,
    MethodType,
    FrameType,
    GeneratorType,
    CoroutineType,
    logging.Logger,
    threading.Thread,
    asyncio.AbstractEventLoop,
    LeaseHandle,
)


class DeferredWorkError(TypeError):
    """Ends the worker, because the handler would fail every task in the same way."""

    def __init__(self, cause: str) -> None:
        super().__init__(
            f"handler {cause}, so its return does not mean that the work is done; wait for the"
            " work in the handler, for example with asyncio.run()"
        )


def check_blocking(handler: object) -> None:
    if (
        inspect.iscoroutinefunction(handler)
        or inspect.isgeneratorfunction(handler)
        or inspect.isasyncgenfunction(handler)
    ):
        raise DeferredWorkError("is a coroutine or generator function")


def check_finished(result: object) -> None:
    """Raises `DeferredWorkError` for work that has not ended, and the error of a failed future.

    A dict, set or deque is usually a report, so in one only work that is running counts.
    """
    for value, is_in_report in _iterate_leaves(result):
        if _is_running(value) or (not is_in_report and _is_unstarted(value)):
            if inspect.iscoroutine(result):
                result.close()
            raise DeferredWorkError(f"returned {result!r}")


def create_completion(result: object) -> Completion:
    """Raises `TypeError` if `result` may hold a follow-up or completion that would be dropped."""
    if isinstance(result, Completion):
        return result
    members = result if isinstance(result, list | tuple) else [result]
    follow_ups = [member for member in members if isinstance(member, FollowUp)]
    if len(follow_ups) == len(members):
        return Completion(follow_ups=follow_ups)
    leaves = [value for value, _ in _iterate_leaves(result)]
    iterators = (
        value
        for value in leaves
        if isinstance(value, Iterator) and not isinstance(value, io.IOBase)
    )
    for value in itertools.chain(iterators, _iterate_nested_results(leaves)):
        raise TypeError(
            f"handler returned {reprlib.repr(result)}, whose {type(value).__name__} would be"
            " dropped; return a Completion, a FollowUp or a list of only FollowUp"
        )
    return Completion()


def has_result_to_commit(result: object) -> bool:
    """Returns whether `result` may hold follow-ups or a state."""
    try:
        completion = create_completion(result)
    except TypeError:
        return True
    return completion.state is not None or bool(completion.follow_ups)


def _iterate_nested_results(values: list[object]) -> Iterator[object]:
    """Yields the follow-ups and completions in objects of any class, and a record's generators.

    The collector's view of an object runs none of its code, which could do I/O.
    """
    remaining = values.copy()
    visited: dict[int, object] = {}
    while remaining:
        value = remaining.pop()
        if issubclass(value_type := type(value), Completion | FollowUp):
            yield value
        elif not issubclass(value_type, _OPAQUE_TYPES) and id(value) not in visited:
            if members := gc.get_referents(value):
                visited[id(value)] = value
                remaining += members
            if value_type is SimpleNamespace or dataclasses.is_dataclass(value_type):
                fields = [*members, *getattr(value, "__dict__", {}).values()]
                yield from filter(_is_unstarted_generator, fields)


def _is_unstarted_generator(value: object) -> bool:
    return type(value) is GeneratorType and inspect.getgeneratorstate(value) == inspect.GEN_CREATED


def _iterate_leaves(result: object) -> Iterator[tuple[object, bool]]:
    """Yields each value that is no container or finished future, and whether it is in a report."""
    remaining = [(result, False)]
    # A container can contain itself. Its reference here keeps its ID from being reused.
    visited: dict[tuple[int, bool], object] = {}
    while remaining:
        value, is_in_report = remaining.pop()
        if (id(value), is_in_report) in visited:
            continue
        if (members := _list_members(value, ignores_failure=is_in_report)) is None:
            yield value, is_in_report
        else:
            visited[id(value), is_in_report] = value
            is_in_report |= isinstance(value, _REPORT_TYPES)
            remaining.extend((member, is_in_report) for member in members)


def _list_members(value: Any, *, ignores_failure: bool) -> Iterable[object] | None:
    """Returns the members of a container or the result of a finished future, else None."""
    match value:
        case Future() | asyncio.Future() if value.done():
            is_ignored = ignores_failure and (value.cancelled() or value.exception() is not None)
            return [] if is_ignored else [value.result()]
        case AsyncResult() if value.ready():
            return [] if ignores_failure and not value.successful() else [value.get()]
        case _ if is_gevent_future(value) and value.ready() and not isinstance(value, Iterator):
            try:
                return [get_gevent_result(value)]
            except Exception:
                if ignores_failure:
                    return []
                raise
        case dict():  # Another mapping, or an overridden method, can do I/O.
            return [*dict.keys(value), *dict.values(value)]
        case list() | tuple():
            return value
    return value if isinstance(value, _REPORT_TYPES) else None


def _is_running(value: Any) -> bool:
    match value:
        case threading.Thread() | BaseProcess():
            return value.is_alive()
        case subprocess.Popen():
            return value.returncode is None
        case _ if is_gevent_future(value):
            return not value.ready()
        case _ if is_gevent_group(value):
            return len(value) > 0
    return isinstance(value, Future | AsyncResult) or inspect.isawaitable(value)


def _is_unstarted(value: object) -> bool:
    match value:
        case io.IOBase():
            return False
        case threading.Thread() | BaseProcess():
            return value.ident is None
    is_lazy = isinstance(value, Iterator | AsyncIterator | functools.partial)
    return is_lazy or inspect.isroutine(value)
