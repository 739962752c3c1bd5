"""The messages between a worker and a handler's process."""

import contextlib
import copyreg
import io
import pickle
from collections.abc import Callable
from types import MappingProxyType
from typing import Any, NamedTuple, cast

from ._error_text import format_error
from ._retry import PermanentError


class RemoteTracebackError(Exception):
    """The text of an exception in the handler's process."""


class Job(NamedTuple):
    """Without `task_fields`, the process only imports the pickled `handler` and replies None."""

    handler: bytes
    task_fields: dict[str, object] | None = None
    trace_injector: bytes | None = None


class TaskCall(NamedTuple):
    number: int
    name: str
    args: tuple[object, ...]
    kwargs: dict[str, object]
    trace_context: dict[str, str] | None


class Result(NamedTuple):
    completion: Any
    trace_context: dict[str, str] | None


class Failure(NamedTuple):
    error: BaseException
    text: str
    # The original's types. The copy in `error` can have only a base class of them.
    type_names: list[str]

    def create_error(self, permanent_errors: tuple[type[BaseException], ...]) -> BaseException:
        error = self.error
        types: tuple[type, ...] = (PermanentError, *permanent_errors)
        is_permanent = any(_get_type_name(each) in self.type_names for each in types)
        if is_permanent and not isinstance(error, types):
            error = PermanentError(str(error))
        error.__cause__ = RemoteTracebackError(self.text)
        return error


class _ErrorCopy(NamedTuple):
    error_type: type
    message: str

    def __reduce__(self) -> tuple[object, ...]:
        return _copy_error, (self.error_type, self.message)


def create_failure(error: BaseException) -> Failure:
    """Keeps the type of an exception that pickle cannot copy, as one with its own constructor."""
    text, types = format_error(error), type(error).mro()
    for candidate in [error, *(_ErrorCopy(base, str(error)) for base in types)]:
        with contextlib.suppress(Exception):
            if str(pickle.loads(pickle.dumps(candidate))) == str(error):
                return Failure(cast(BaseException, candidate), text, [*map(_get_type_name, types)])
    raise error


def pickle_message(message: object) -> bytes:
    """Also accepts the views that a body or its attributes can be."""
    reducers: dict[type, Callable[[Any], Any]] = {
        memoryview: lambda view: (bytes, (bytes(view),)),
        MappingProxyType: lambda view: (dict, (dict(view),)),
    }
    pickler = pickle.Pickler(buffer := io.BytesIO())
    pickler.dispatch_table = copyreg.dispatch_table | reducers
    pickler.dump(message)
    return buffer.getvalue()


def _copy_error(error_type: type[BaseException], message: str) -> BaseException:
    return error_type.__new__(error_type, message)


def _get_type_name(error_type: type) -> str:
    return f"{error_type.__module__.replace('__mp_main__', '__main__')}.{error_type.__qualname__}"
