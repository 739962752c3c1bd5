"""Recognizes gevent and its objects without importing it."""

import importlib
import os
import sys
from multiprocessing.connection import Connection
from typing import Any


def is_gevent_active() -> bool:
    monkey = sys.modules.get("gevent.monkey")
    return monkey is not None and bool(monkey.is_module_patched("threading"))


class CooperativeConnection(Connection):
    """Lets other greenlets run while part of a message waits for the peer, which may be stopped."""

    def __init__(self, connection: Connection) -> None:
        """Replaces `connection`, and closes it."""
        with connection:
            super().__init__(os.dup(connection.fileno()))
        os.set_blocking(self.fileno(), False)
        self._gevent_os = importlib.import_module("gevent.os")

    def _send(self, buffer: bytes) -> None:
        super()._send(buffer, self._gevent_os.nb_write)  # type: ignore[misc]

    def _recv(self, size: int) -> Any:
        return super()._recv(size, self._gevent_os.nb_read)  # type: ignore[misc]


def is_gevent_future(value: object) -> bool:
    """Returns whether `value` has the `ready`, `successful` and `get` of a greenlet."""
    return _has_type(value, "gevent", "Greenlet") or _has_type(value, "gevent.event", "AsyncResult")


def is_gevent_group(value: object) -> bool:
    return _has_type(value, "gevent.pool", "Group")


def get_gevent_result(future: Any) -> object:
    """Raises the error of a finished `future`. For gevent, a killed greenlet has succeeded."""
    if _has_type(result := future.get(), "gevent", "GreenletExit"):
        raise RuntimeError(f"the returned {future!r} was killed")
    return result


def _has_type(value: object, module_name: str, type_name: str) -> bool:
    return issubclass(type(value), getattr(sys.modules.get(module_name), type_name, ()))
