"""Records the subprocesses, threads and executor jobs that one call of a handler starts.

The standard library reports none of them, so the functions that start them are wrapped, once a
worker has a `task_timeout` or `grace_period`. See journal/decisions/ending-a-handlers-work.md.
"""

import contextlib
import functools
import os
import secrets
import subprocess
import threading
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from contextvars import ContextVar
from multiprocessing.process import BaseProcess
from typing import Any, TypeAlias

from ._processes import ProcessTree, read_process_file

# It identifies a subprocess whose parent has ended, such as a shell's background job.
_VARIABLE = "WAYLINE_HANDLER_CALL"
_THREAD_ATTRIBUTE = "_wayline_work"
_POPEN_ENV_INDEX = 10

_Job: TypeAlias = "subprocess.Popen[Any] | BaseProcess | threading.Thread | Future[Any]"

_current_work: "ContextVar[HandlerWork | None]" = ContextVar("handler_work")
_popen_by_id: "weakref.WeakValueDictionary[int, subprocess.Popen[Any]]"
_popen_by_id = weakref.WeakValueDictionary()
_wrapped_functions: dict[tuple[type, str], object] = {}


class HandlerWork:
    """Create it on the handler's thread. `owns_thread` is false if handlers share that thread."""

    def __init__(self, *, owns_thread: bool) -> None:
        _wrap_standard_library()
        self.call_id = secrets.token_hex(8)
        self.processes = ProcessTree()
        self._jobs: set[_Job] = set()
        self._max_job_count = 0
        self._thread_id = threading.get_native_id() if owns_thread else None
        self._earlier_child_ids = self._list_thread_children()

    def add_job(self, job: _Job) -> None:
        self._jobs.add(job)
        if len(self._jobs) > self._max_job_count:
            self._jobs.difference_update([old for old in self._jobs.copy() if not _is_running(old)])
            self._max_job_count = 2 * len(self._jobs)

    def find_remaining(self) -> bool:
        """Cancels queued jobs, updates `processes`, and returns whether anything still runs."""
        jobs = [job for job in self._jobs.copy() if _is_running(job)]
        root_ids = [job.pid or 0 for job in jobs if isinstance(job, subprocess.Popen | BaseProcess)]
        # These come from `os.system`, `os.fork` or C code. All handlers share the helper processes
        # of `multiprocessing`, and the main thread also inherits the children of ended threads.
        root_ids += [
            child_id
            for child_id in self._list_thread_children() - self._earlier_child_ids
            if child_id not in _popen_by_id
            and b"\0from multiprocessing." not in read_process_file(child_id, "cmdline")
        ]
        self.processes.update_members(root_ids, f"{_VARIABLE}={self.call_id}")
        futures = [job for job in jobs if isinstance(job, Future) and not job.cancel()]
        return bool(
            self.processes or futures or any(isinstance(job, threading.Thread) for job in jobs)
        )

    def _list_thread_children(self) -> set[int]:
        if self._thread_id is None:
            return set()
        children = read_process_file(os.getpid(), f"task/{self._thread_id}/children")
        return set(map(int, children.split()))


@contextlib.contextmanager
def record_work(work: HandlerWork | None) -> Iterator[None]:
    """Attributes to `work` what this block starts, also through asyncio tasks."""
    token = _current_work.set(work)
    try:
        yield
    finally:
        _current_work.reset(token)


def _get_current_work() -> HandlerWork | None:
    return _current_work.get(getattr(threading.current_thread(), _THREAD_ATTRIBUTE, None))


def _is_running(job: _Job) -> bool:
    match job:
        case Future():
            return not job.done()
        case subprocess.Popen():
            return job.returncode is None
    try:
        return job.is_alive()
    except (AssertionError, ValueError):  # The process object is inherited or closed.
        return False


def _create_popen(original: Callable[..., None], popen: Any, /, *args: Any, **kwargs: Any) -> None:
    work = _get_current_work()
    if work and len(args) <= _POPEN_ENV_INDEX:
        environment = os.environ if kwargs.get("env") is None else kwargs["env"]
        kwargs["env"] = {**environment, _VARIABLE: work.call_id}
    original(popen, *args, **kwargs)
    _popen_by_id[popen.pid] = popen
    if work:
        work.add_job(popen)


def _start_process(original: Callable[..., None], process: BaseProcess) -> None:
    original(process)
    if work := _get_current_work():
        work.add_job(process)


def _start_thread(original: Callable[..., None], thread: threading.Thread) -> None:
    if work := _get_current_work():
        setattr(thread, _THREAD_ATTRIBUTE, work)
    try:
        original(thread)
    finally:
        if work and not thread.daemon:  # Libraries start daemon threads that never end.
            work.add_job(thread)


def _submit_job(original: Callable[..., Future[Any]], /, *args: Any, **kwargs: Any) -> Future[Any]:
    future = original(*args, **kwargs)
    if work := _get_current_work():
        work.add_job(future)
    return future


def _submit_thread_job(
    original: Callable[..., Future[Any]], executor: Any, function: Any, /, *args: Any, **kwargs: Any
) -> Future[Any]:
    work = _get_current_work()
    # A subclass can send its jobs to another interpreter, which needs the function itself.
    if work and type(executor) is ThreadPoolExecutor:
        function = record_work(work)(function)
    with record_work(None):  # The pool's threads outlast the job, and serve other handlers.
        future = original(executor, function, *args, **kwargs)
    if work:
        work.add_job(future)
    return future


def _wrap_standard_library() -> None:
    _wrap_method(subprocess.Popen, "__init__", _create_popen)
    _wrap_method(BaseProcess, "start", _start_process)
    _wrap_method(threading.Thread, "start", _start_thread)
    _wrap_method(ThreadPoolExecutor, "submit", _submit_thread_job)
    _wrap_method(ProcessPoolExecutor, "submit", _submit_job)


def _wrap_method(owner: type, name: str, wrapper: Callable[..., object]) -> None:
    if (owner, name) in _wrapped_functions:
        return
    original = getattr(owner, name)

    @functools.wraps(original)
    def call_wrapper(*args: Any, **kwargs: Any) -> object:
        return wrapper(original, *args, **kwargs)

    # Of two threads, only one may wrap it. A lock could be inherited by a fork while it is held.
    if _wrapped_functions.setdefault((owner, name), call_wrapper) is call_wrapper:
        setattr(owner, name, call_wrapper)
