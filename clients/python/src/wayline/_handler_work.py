"""Records the subprocesses, threads, executor jobs and coroutines that a handler's call starts.

The standard library reports none of them, so the functions that start them are wrapped, once a
worker calls a handler. See journal/decisions/ending-a-handlers-work.md.
"""

import asyncio
import contextlib
import functools
import importlib
import itertools
import os
import secrets
import shlex
import subprocess
import sys
import threading
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from contextvars import Context, ContextVar, copy_context
from multiprocessing import popen_fork
from multiprocessing.pool import ApplyResult, IMapIterator, Pool, ThreadPool
from multiprocessing.process import BaseProcess
from types import ModuleType
from typing import Any, NamedTuple

from ._code_origin import get_package, is_application_function, is_called_by_application
from ._fork_signals import finish_fork, prepare_fork, terminate_fork
from ._gevent import is_gevent_active, is_gevent_future
from ._pool_jobs import PoolJob, PoolOwner, is_worker_alive, record_pool_creation, record_pool_use
from ._process_marker import VARIABLE, MarkedJob, mark_fork, read_environment, read_process_file
from ._processes import ProcessTree, ThreadChildren

_THREAD_ATTRIBUTE = "_wayline_work"
_JOB_ATTRIBUTE = "_wayline_is_job"
_MARKER_ATTRIBUTE = "_wayline_marker"
_POOL_THREAD_ATTRIBUTE = "_wayline_is_pool_thread"
_POPEN_ENV_INDEX = 10
_POOL_METHOD_NAMES = (
    "apply_async",
    "imap",
    "imap_unordered",
    "map",
    "map_async",
    "starmap",
    "starmap_async",
)
_CALL_ID_PREFIX = secrets.token_hex(8)

_call_numbers = itertools.count()
_current_work: "ContextVar[HandlerWork | None]" = ContextVar("handler_work")
# The marker of the subprocesses that a new pool's workers will start.
_pool_marker: ContextVar[str | None] = ContextVar("pool_marker", default=None)
_submitted_coroutine: ContextVar[object] = ContextVar("submitted_coroutine", default=None)
# The children whose starter a wrapper has seen.
_known_children: "weakref.WeakValueDictionary[int | None, object]" = weakref.WeakValueDictionary()
_wrapped_functions: dict[tuple[object, str], object] = {}


class _Greenlet(NamedTuple):
    get_greenlet: "weakref.ref[Any]"


class _TaskCreation(NamedTuple):
    loop: asyncio.AbstractEventLoop
    has_ended: threading.Event


class _Callback(NamedTuple):
    has_ended: threading.Event


class _EnvironmentMarker(NamedTuple):
    """Sets the variable in the `multiprocessing` child that unpickles it."""

    call_id: str

    def __reduce__(self) -> tuple[object, ...]:
        return os.putenv, (VARIABLE, self.call_id)


class HandlerWork:
    def __init__(self, handler: object) -> None:
        _wrap_standard_library(is_gevent_active(), "uvloop" in sys.modules)
        self.handler_package = get_package(handler)
        self.has_marked_process = False
        self.publish_marker: Callable[[str], None] | None = None
        # A library's non-daemon thread can be a shared service, so only a timeout waits for it.
        self.library_threads: list[threading.Thread] = []
        self.call_id = f"{_CALL_ID_PREFIX}-{os.getpid()}-{next(_call_numbers)}"
        self.processes = ProcessTree()
        self._pool_owners: list[PoolOwner] = []
        self.handler_process: BaseProcess | None = None
        self._jobs: set[object] = set()  # Each is a job, or a weak reference to one.
        self._cancelled_jobs: set[object] = set()
        self._max_job_count = 0
        self._children = ThreadChildren()
        self._earlier_child_ids = self._children.list_ids()

    def record_marked_process(self) -> None:
        """Precedes the process's start."""
        if not self.has_marked_process and (publish := self.publish_marker):
            publish(self.call_id)
        self.has_marked_process = True

    def add_job(self, job: object) -> None:
        """Does not keep the job's result or pipes alive. What runs a job refers to it."""
        is_record = isinstance(job, tuple | PoolJob)
        self._jobs.add(job if is_record else weakref.ref(job))
        if len(self._jobs) > self._max_job_count:
            self._remove_ended_jobs()

    def add_pool(self, owner: PoolOwner) -> None:
        self._pool_owners.append(owner)
        self._remove_ended_jobs()  # They refer to earlier pools.

    def find_remaining(self) -> bool:
        """Cancels queued jobs, updates `processes`, and returns whether anything still runs."""
        for job in self._list_jobs():
            if isinstance(job, Future | threading.Timer):
                job.cancel()
        jobs = self.update_processes()
        return bool(self.processes) or any(
            not isinstance(job, subprocess.Popen | BaseProcess) for job in jobs
        )

    def update_processes(self) -> list[object]:
        """Returns the running jobs."""
        jobs = [job for job in self._list_jobs() if _is_running(job)]
        root_ids = [job.pid or 0 for job in jobs if isinstance(job, subprocess.Popen | BaseProcess)]
        for job in jobs:
            if isinstance(job, PoolJob):
                root_ids += [process.pid or 0 for process in job.list_own_processes()]
        # These come from `os.system`, `os.fork` or C code. All handlers share the helper processes
        # of `multiprocessing`, and the main thread also inherits the children of ended threads.
        root_ids += [
            child_id
            for child_id in self._children.list_ids() - self._earlier_child_ids
            if child_id not in _known_children
            and b"from multiprocessing." not in read_process_file(child_id, "cmdline")
        ]
        if root_ids or self.processes or self.has_marked_process:  # A scan takes milliseconds.
            # A handler's process leads a session, which its orphans keep.
            session_id = self.handler_process.pid if self.handler_process else None
            self.processes.update_members(root_ids, self.call_id, session_id)
        # A terminated pool leaves its jobs' subprocesses without a parent.
        if {owner.call_id for owner in self._pool_owners} == {self.call_id}:
            self.processes.update_members([], self.get_pool_marker())
        return jobs

    def get_pool_marker(self) -> str:
        return f"{self.call_id}-pool"

    def terminate_own_pools(self) -> None:
        if self.handler_process:
            self.handler_process.kill()
        for job in self._jobs.copy():
            if isinstance(job, PoolJob) and job.is_running():
                job.terminate_own_pool()

    def signal_processes(self, number: int) -> bool:
        """Sends a signal that ends processes. Returns False if one belongs to another user."""
        self.terminate_own_pools()
        return self.processes.send_signal(number)

    def cancel_coroutines(self) -> None:
        """Cancels each asyncio task and greenlet once. Call it after the handler has returned,
        because a second cancellation would interrupt the cleanup of those that it cancels itself.
        """
        for job in filter(_is_running, set(self._list_jobs()) - self._cancelled_jobs):
            self._cancelled_jobs.add(job)
            if isinstance(job, asyncio.Task):
                with contextlib.suppress(RuntimeError):  # The loop is closed.
                    job.get_loop().call_soon_threadsafe(job.cancel)
            elif isinstance(job, _Greenlet) and (greenlet := job.get_greenlet()) is not None:
                greenlet.kill(block=False)

    def cancel_paused_coroutines(self) -> None:
        """The next task's `run_until_complete` would resume those of a loop that is not running."""
        for job in self._list_jobs():
            if isinstance(job, asyncio.Task) and not job.get_loop().is_running():
                with contextlib.suppress(RuntimeError):  # The loop is closed.
                    job.cancel()

    def _list_jobs(self) -> list[object]:
        return list(map(_resolve_job, self._jobs.copy()))

    def _remove_ended_jobs(self) -> None:
        self._jobs.difference_update([each for each in self._jobs.copy() if _has_ended(each)])
        self._max_job_count = 2 * len(self._jobs)


@contextlib.contextmanager
def record_work(work: HandlerWork | None) -> Iterator[None]:
    """Attributes to `work` what this block starts, also through asyncio tasks."""
    token = _current_work.set(work)
    try:
        yield
    finally:
        _current_work.reset(token)


def adopt_process(process: BaseProcess) -> str:
    """Makes a running `process` the work of the present call, and returns that call's marker."""
    work = _get_current_work()
    assert work
    work.record_marked_process()
    work.handler_process = process
    work.add_job(process)
    return work.call_id


def mark_explicit_environments() -> None:
    """For a handler's process, whose other subprocesses inherit the marker."""

    def create_popen(original: Callable[..., None], /, *args: Any, **kwargs: Any) -> None:
        if kwargs.get("env") is not None and (marker := os.environ.get(VARIABLE)):
            kwargs["env"] = {**kwargs["env"], VARIABLE: marker}
        original(*args, **kwargs)

    _wrap_method(subprocess.Popen, "__init__", create_popen)


@contextlib.contextmanager
def _start_pool_workers(work: HandlerWork | None) -> Iterator[None]:
    """An idle worker is no work, and can serve other handlers later."""
    token = _pool_marker.set(work.get_pool_marker() if work else None)
    try:
        with record_work(None):
            yield
    finally:
        _pool_marker.reset(token)


def _record_fork() -> None:
    if work := _get_current_work():
        work.record_marked_process()
    is_pool_thread = hasattr(threading.current_thread(), _POOL_THREAD_ATTRIBUTE)
    if prepare_fork(is_handler_fork=bool(work or _pool_marker.get() or is_pool_thread)):
        _wrap_method(popen_fork.Popen, "terminate", terminate_fork)


def _mark_forked_child() -> None:
    finish_fork(is_child=True)
    if marker := _pool_marker.get():  # An idle worker is no work, so only its children are marked.
        os.environ[VARIABLE] = marker
    else:
        work = _get_current_work()
        mark_fork(work.call_id if work else None)


def _get_current_work() -> HandlerWork | None:
    return _current_work.get(getattr(threading.current_thread(), _THREAD_ATTRIBUTE, None))


def _resolve_job(entry: object) -> object:
    return entry() if isinstance(entry, weakref.ref) else entry


def _has_ended(entry: object) -> bool:
    job = _resolve_job(entry)
    return job.done() if isinstance(job, asyncio.Task) else not _is_running(job)


def _is_running(job: Any) -> bool:
    match job:
        case Future():
            return not job.done()
        case asyncio.Task():
            return not job.done() and job.get_loop().is_running()
        case _TaskCreation():
            return not job.has_ended.is_set() and job.loop.is_running()
        case _Callback():
            return not job.has_ended.is_set()
        case _Greenlet():
            return (greenlet := job.get_greenlet()) is not None and not greenlet.dead
        case subprocess.Popen():
            return job.returncode is None
        case PoolJob():
            return job.is_running()
        case threading.Thread() | BaseProcess():
            return is_worker_alive(job)
    return is_gevent_future(job) and not job.ready()


def _mark_environment(work: HandlerWork, options: dict[str, Any]) -> None:
    environment = read_environment() if options.get("env") is None else options["env"]
    options["env"] = {**environment, VARIABLE: work.call_id}
    work.record_marked_process()


def _start_loop_subprocess(original: Callable[..., object], /, *args: Any, **kwargs: Any) -> object:
    if work := _get_current_work():
        _mark_environment(work, kwargs)
    return original(*args, **kwargs)


def _create_popen(original: Callable[..., None], popen: Any, /, *args: Any, **kwargs: Any) -> None:
    work = _get_current_work()
    if work and len(args) <= _POPEN_ENV_INDEX:
        _mark_environment(work, kwargs)
    original(popen, *args, **kwargs)
    _known_children[popen.pid] = popen
    if work:
        work.add_job(popen)


def _start_process(original: Callable[..., None], process: BaseProcess) -> None:
    if work := _get_current_work():
        work.record_marked_process()
        # A forked child inherits the wrappers instead.
        setattr(process, _MARKER_ATTRIBUTE, _EnvironmentMarker(work.call_id))
    elif marker := _pool_marker.get():
        setattr(process, _MARKER_ATTRIBUTE, _EnvironmentMarker(marker))
    original(process)
    _known_children[process.pid] = process
    if work:
        work.add_job(process)


def _run_shell_command(original: Callable[..., int], command: Any) -> int:
    if work := _get_current_work():
        work.record_marked_process()
        # `/proc` shows the environment of the last `exec`, so `export` would not mark a subshell.
        script = shlex.quote(os.fsdecode(command))
        command = f"{VARIABLE}={work.call_id} exec /bin/sh -c {script} sh"
    return original(command)


def _start_thread(original: Callable[..., None], thread: threading.Thread) -> None:
    if not (work := _get_current_work()):
        if _pool_marker.get():  # It forks the replacements of the pool's workers.
            setattr(thread, _POOL_THREAD_ATTRIBUTE, True)
        return original(thread)
    is_application_thread = is_called_by_application(
        work.handler_package
    ) or is_application_function(getattr(thread, "_target", None), work.handler_package)
    if is_application_thread or not thread.daemon:
        setattr(thread, _THREAD_ATTRIBUTE, work)
    try:
        with record_work(None):  # Under gevent, the thread is also a greenlet.
            return original(thread)
    finally:
        if is_application_thread:
            work.add_job(thread)
        elif not thread.daemon:
            work.library_threads = [*filter(is_worker_alive, work.library_threads), thread]


def _bind_function(work: HandlerWork, function: Callable[..., object]) -> Callable[..., object]:
    """Reads no attribute of `function`, which can be a proxy."""

    def call_function(*args: object, **kwargs: object) -> object:
        with record_work(work):
            return function(*args, **kwargs)

    return call_function


def _mark_function(work: HandlerWork, function: Callable[..., object]) -> Callable[..., object]:
    work.record_marked_process()
    return MarkedJob(work.call_id, function)


def _add_done_callback(
    original: Callable[..., None], future: Future[Any], /, fn: Callable[..., object]
) -> None:
    """A future is done before its callbacks run."""
    work = _get_current_work()
    if not work or not is_application_function(fn, work.handler_package):
        return original(future, fn)
    callback = _Callback(threading.Event())
    work.add_job(callback)
    original(future, _bind_function(work, fn))
    return original(future, lambda _: callback.has_ended.set())


def _submit_thread_job(
    original: Callable[..., Future[Any]], executor: Any, function: Any, /, *args: Any, **kwargs: Any
) -> Future[Any]:
    work = _get_current_work()
    # Another interpreter needs the function itself.
    if work and not any(
        base.__name__ == "InterpreterPoolExecutor" for base in type(executor).mro()
    ):
        function = _bind_function(work, function)
    with record_work(None):  # The pool's threads outlast the job, and serve other handlers.
        future = original(executor, function, *args, **kwargs)
    if work:
        work.add_job(future)
    return future


def _create_pool(original: Callable[..., None], pool: object, /, *args: Any, **kwargs: Any) -> None:
    work = _get_current_work()
    owner = record_pool_creation(pool, work.call_id if work else None)
    if work:
        work.add_pool(owner)
    with _start_pool_workers(work):
        original(pool, *args, **kwargs)


def _submit_process_job(
    original: Callable[..., Future[Any]], executor: Any, function: Any, /, *args: Any, **kwargs: Any
) -> Future[Any]:
    if work := _get_current_work():
        function = _mark_function(work, function)
    record_pool_use(executor, work.call_id if work else None)
    with _start_pool_workers(work):  # This can start the executor's processes.
        future = original(executor, function, *args, **kwargs)
    if work:
        work.add_job(future)
        work.add_job(PoolJob(executor, future, work.call_id))
    return future


def _submit_pool_job(
    original: Callable[..., object], pool: Pool, /, func: Any, *args: Any, **kwargs: Any
) -> object:
    if work := _get_current_work():
        func = (_bind_function if isinstance(pool, ThreadPool) else _mark_function)(work, func)
    return original(pool, func, *args, **kwargs)


def _create_pool_result(
    original: Callable[..., None], result: object, /, pool: object, *args: Any, **kwargs: Any
) -> None:
    work = _get_current_work()
    record_pool_use(pool, work.call_id if work else None)
    original(result, pool, *args, **kwargs)
    if work:
        work.add_job(PoolJob(pool, result, work.call_id))


def _create_task(original: Callable[..., object], /, *args: Any, **kwargs: Any) -> object:
    task = original(*args, **kwargs)
    if (work := _get_current_work()) and (
        any(argument is _submitted_coroutine.get() for argument in args[1:2])
        or is_called_by_application(work.handler_package)
    ):
        work.add_job(task)
    return task


def _submit_coroutine(
    original: Callable[..., object], /, coro: object, loop: asyncio.AbstractEventLoop
) -> object:
    work = _get_current_work()
    if not work or not is_called_by_application(work.handler_package):
        return original(coro, loop)
    # The loop creates the task later, in a copy of this context.
    context = copy_context()
    context.run(_current_work.set, work)
    context.run(_submitted_coroutine.set, coro)
    future = context.run(original, coro, loop)
    creation = _TaskCreation(loop, threading.Event())
    loop.call_soon_threadsafe(creation.has_ended.set)
    work.add_job(creation)
    return future


def _is_spawned_by_application(work: HandlerWork) -> bool:
    """The `map` of a pool spawns its jobs from greenlets that run only gevent's code."""
    spawner = importlib.import_module("gevent").getcurrent()
    return is_called_by_application(work.handler_package, default=hasattr(spawner, _JOB_ATTRIBUTE))


def _spawn_native_job(
    original: Callable[..., object], pool: object, /, func: Any, *args: Any, **kwargs: Any
) -> object:
    if not (work := _get_current_work()) or not _is_spawned_by_application(work):
        return original(pool, func, *args, **kwargs)
    result = original(pool, _bind_function(work, func), *args, **kwargs)
    work.add_job(result)
    return result


def _record_greenlet(greenlet: Any) -> None:
    if work := _get_current_work():
        if _is_spawned_by_application(work):
            setattr(greenlet, _JOB_ATTRIBUTE, True)
            work.add_job(_Greenlet(weakref.ref(greenlet)))
        if greenlet.gr_context is None:
            greenlet.gr_context = Context()
            greenlet.gr_context.run(_current_work.set, work)


@functools.cache
def _wrap_standard_library(uses_gevent: bool, uses_uvloop: bool) -> None:
    if uses_uvloop:  # Its loop uses neither `BaseEventLoop` nor `Popen`.
        loop_type = importlib.import_module("uvloop").Loop
        _wrap_method(loop_type, "create_task", _create_task)
        _wrap_method(loop_type, "subprocess_exec", _start_loop_subprocess)
        _wrap_method(loop_type, "subprocess_shell", _start_loop_subprocess)
    if uses_gevent:  # It keeps its callbacks in a set.
        importlib.import_module("gevent").Greenlet.add_spawn_callback(_record_greenlet)
        pool_type = importlib.import_module("gevent.threadpool").ThreadPool
        _wrap_method(pool_type, "spawn", _spawn_native_job)
    _wrap_method(asyncio.BaseEventLoop, "create_task", _create_task)
    _wrap_method(subprocess.Popen, "__init__", _create_popen)
    _wrap_method(BaseProcess, "start", _start_process)
    _wrap_method(threading.Thread, "start", _start_thread)
    _wrap_method(ThreadPoolExecutor, "submit", _submit_thread_job)
    _wrap_method(ProcessPoolExecutor, "__init__", _create_pool)
    _wrap_method(ProcessPoolExecutor, "submit", _submit_process_job)
    _wrap_method(Pool, "__init__", _create_pool)
    for name in _POOL_METHOD_NAMES:
        _wrap_method(Pool, name, _submit_pool_job)
    _wrap_method(Future, "add_done_callback", _add_done_callback)
    _wrap_method(ApplyResult, "__init__", _create_pool_result)
    _wrap_method(IMapIterator, "__init__", _create_pool_result)
    _wrap_function(os, "system", _run_shell_command)
    _wrap_function(asyncio, "run_coroutine_threadsafe", _submit_coroutine)


def _wrap_function(owner: ModuleType, name: str, wrapper: Callable[..., object]) -> None:
    original = getattr(owner, name)
    _wrap_method(owner, name, wrapper)
    for module in sys.modules.copy().values():  # For `from os import system`, and for pickle.
        if issubclass(type(module), ModuleType):
            variables = object.__getattribute__(module, "__dict__")  # It loads no lazy module.
            if variables.get(name) is original:
                variables[name] = getattr(owner, name)


def _wrap_method(owner: object, name: str, wrapper: Callable[..., object]) -> None:
    if (owner, name) in _wrapped_functions:
        return
    original = getattr(owner, name)

    @functools.wraps(original)
    def call_wrapper(*args: Any, **kwargs: Any) -> object:
        return wrapper(original, *args, **kwargs)

    # Of two threads, only one may wrap it. A lock could be inherited by a fork while it is held.
    if _wrapped_functions.setdefault((owner, name), call_wrapper) is call_wrapper:
        setattr(owner, name, call_wrapper)


# At the import, because a pool's process marks its forks too, but calls no handler.
os.register_at_fork(
    before=_record_fork,
    after_in_parent=lambda: finish_fork(is_child=False),
    after_in_child=_mark_forked_child,
)
