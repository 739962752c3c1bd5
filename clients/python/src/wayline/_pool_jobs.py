"""A handler's job in a `multiprocessing` pool or a `ProcessPoolExecutor`.

Neither has a public list of its workers or jobs, so this reads their private attributes.
"""

import concurrent.futures
import contextlib
import threading
import weakref
from dataclasses import dataclass
from multiprocessing.pool import ApplyResult, Pool
from multiprocessing.process import BaseProcess
from typing import Any

from ._background import ThreadStartError, start_thread

_OWNER_ATTRIBUTE = "_wayline_owner"
_TERMINATION_TIMEOUT = 1.0


@dataclass
class PoolOwner:
    """The ID of the handler's call that created a pool, until anything else uses the pool.

    It has no reference to the pool, whose pipes close only when it is collected.
    """

    call_id: str | None


def record_pool_creation(pool: object, call_id: str | None) -> PoolOwner:
    setattr(pool, _OWNER_ATTRIBUTE, owner := PoolOwner(call_id))
    return owner


def record_pool_use(pool: object, call_id: str | None) -> None:
    if (owner := _get_owner(pool)).call_id != call_id:
        owner.call_id = None


def _get_owner(pool: object) -> PoolOwner:
    return getattr(pool, _OWNER_ATTRIBUTE, PoolOwner(None))


class PoolJob:
    def __init__(self, pool: Any, result: Any, call_id: str) -> None:
        self._pool = pool
        self._get_result = weakref.ref(result)  # The pool has it until the job ends.
        self._call_id = call_id
        # An executor drops this attribute at its shutdown.
        self._workers = getattr(pool, "_pool" if isinstance(pool, Pool) else "_processes")

    def is_running(self) -> bool:
        if (result := self._get_result()) is None:
            return False
        if not isinstance(self._pool, Pool):
            return not result.done()
        # A terminated pool keeps its unfinished jobs, and its threads end only after theirs.
        return result._job in result._cache and (
            not self._is_terminated() or any(map(is_worker_alive, self._list_workers()))
        )

    def list_own_processes(self) -> list[BaseProcess]:
        workers = self._list_workers() if self._is_pool_private() else []
        return [worker for worker in workers if isinstance(worker, BaseProcess)]

    def terminate_own_pool(self) -> None:
        """Precedes any signal: a `Pool` replaces a killed worker, which can keep its locks."""
        pool: Any = self._pool
        if not isinstance(pool, Pool) or not self._is_pool_private():
            return
        if not self._is_terminated():
            with contextlib.suppress(ThreadStartError):  # It blocks if a worker ignores SIGTERM.
                concurrent.futures.wait([start_thread(pool.terminate)], _TERMINATION_TIMEOUT)
        result: Any = self._get_result()
        if issubclass(type(result), ApplyResult) and not result.ready():  # `get` would never end.
            result._success, result._value = False, RuntimeError("the pool was terminated")
            result._event.set()

    def _is_pool_private(self) -> bool:
        return _get_owner(self._pool).call_id == self._call_id

    def _is_terminated(self) -> bool:
        return bool(self._pool._state == "TERMINATE")

    def _list_workers(self) -> list[Any]:
        return list(self._workers.values() if isinstance(self._workers, dict) else self._workers)


def is_worker_alive(worker: threading.Thread | BaseProcess) -> bool:
    if isinstance(worker, threading.Thread):
        # In Python 3.10 and 3.11, an exception inside `join` makes `is_alive` false too early.
        return worker in threading.enumerate()
    with contextlib.suppress(AssertionError, ValueError):  # It is inherited or closed.
        return worker.is_alive()
    return False
