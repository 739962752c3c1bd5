"""Handlers that a child process can import."""

import contextlib
import contextvars
import fcntl
import multiprocessing
import os
import re
import shlex
import signal
import subprocess
import sys
import tempfile
import threading
import time
import types
import urllib.error
from pathlib import Path

import wayline

CURRENT_SPAN = contextvars.ContextVar("current_span")
WAIT_FOR_DELETION = "import os, sys, time\nwhile os.path.exists(sys.argv[1]): time.sleep(0.1)"


class RowError(Exception):
    def __init__(self, row_index, reason):
        super().__init__(f"row {row_index}: {reason}")
        self.lock = threading.Lock()


def count_attempts(task):
    assert task.is_valid
    task.write_state(b"%s %d" % (task.body, task.attempt))
    with_pid = b"%s %d" % (task.read_progress().data, os.getpid())
    return wayline.Completion(with_pid, follow_ups=(wayline.FollowUp(task.key, b"") for _ in "ab"))


def raise_row_error(task):
    raise RowError(7, "invalid")


def exit_process(task):
    os._exit(3)


def fork_and_return_key(task):
    if not (child_id := os.fork()):
        if task.body == b"write":
            task.write_state(b"fork")
        return sys.exit() if task.body == b"exit" else None
    os.waitpid(child_id, 0)
    assert task.read_state() is None
    return wayline.Completion(task.key.encode())


def watch_lease(task):
    threading.Thread(target=task.wait_for_loss, daemon=True).start()
    assert not task.wait_for_loss(0.5)
    return wayline.Completion(b"done")


def wait_for_file(task):
    path = Path(os.fsdecode(task.body))
    path.with_suffix(".started").write_text(str(os.getpid()))
    while not path.exists():
        time.sleep(0.02)
    return wayline.Completion(b"%d" % task.attempt)


def hold_gil_and_lock(task):
    """Holds the lock of the file in its body, as does a subprocess in a session of its own."""
    path = Path(os.fsdecode(task.body))
    with path.open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        command = [sys.executable, "-c", WAIT_FOR_DELETION, path]
        subprocess.Popen(command, stdout=file, start_new_session=task.key.startswith("session"))
        path.with_suffix(".started").touch()
        re.match("(a+)+b", "a" * 100)


def return_scratch_file(task):
    path = Path(os.fsdecode(task.body), f"scratch-{os.getpid()}")
    path.write_text(task.key)
    return wayline.Completion(path)


def return_descriptor_path(task):
    descriptor, name = tempfile.mkstemp()
    Path(name).unlink()
    os.write(descriptor, b"from the child")
    return wayline.Completion(Path(f"/dev/fd/{descriptor}"))


def interrupt_download(task):
    """The test sends SIGALRM while the server delays its reply, which the file then releases."""
    directory = Path(os.fsdecode(task.body))
    signal.signal(signal.SIGALRM, lambda *_: 1 / 0)
    (directory / "id").write_text(str(os.getpid()))
    with contextlib.suppress(ZeroDivisionError):
        task.download_state(directory / "download")
    (directory / "download").write_text("the handler's own")
    replies = [task.check_valid(), task.is_valid, (directory / "download").read_text()]
    return wayline.Completion(repr(replies).encode())


def return_views(task):
    attributes = types.MappingProxyType({"name": "value"})
    return wayline.FollowUp("next", memoryview(b"view"), attributes=attributes)


def use_task_block(task):
    with task:
        if task.body:
            raise wayline.PermanentError("from the block")
    return {"row_count": 1}


def return_after_task_block(task):
    with task:
        pass
    follow_up = wayline.FollowUp("next", b"")
    results = {b"state": wayline.Completion(b"state"), b"nested": {"next": follow_up}}
    return results.get(task.body, follow_up)


def return_from_task_block(task):
    with task:
        return wayline.Completion(b"state") if task.body else wayline.FollowUp("next", b"")


def raise_http_error(task):
    raise urllib.error.HTTPError("http://example.invalid", 404, "Not Found", {}, None)


def inject_span(carrier):
    carrier.update(CURRENT_SPAN.get({}))


def complete_in_span(task):
    CURRENT_SPAN.set({"traceparent": "the handler's span"})
    follow_ups = [wayline.FollowUp("next", b"")]
    return task.complete(follow_ups=follow_ups) if task.body else follow_ups


def inject_in_worker_process(carrier):
    if multiprocessing.parent_process():
        raise AttributeError("the tracer is None")
    carrier["traceparent"] = "the worker's span"


def terminate_fork_pool(task):
    """The second job runs in a fork of the pool's own thread."""
    context = multiprocessing.get_context("fork")
    with context.Pool(1, maxtasksperchild=1) as pool:
        pool.apply(os.getpid)
        pool.apply_async(touch_and_sleep, [path := Path(os.fsdecode(task.body), "started")])
        while not path.exists():
            time.sleep(0.02)
        [process] = pool._pool
    return wayline.Completion(b"%d" % process.exitcode)


def touch_and_sleep(path):
    path.touch()
    sleep_in_steps()


def terminate_forks(task):
    """Returns the exit codes of a fork that is still starting, and of one with its own handler."""
    context = multiprocessing.get_context("fork")
    has_handler = context.Event()

    def exit_on_sigterm():
        signal.signal(signal.SIGTERM, lambda *_: os._exit(7))
        has_handler.set()
        sleep_in_steps()

    exit_codes = []
    for target in sleep_in_steps, exit_on_sigterm:
        (process := context.Process(target=target)).start()
        if target is exit_on_sigterm:
            has_handler.wait()
        process.terminate()
        process.join()
        exit_codes.append(process.exitcode)
    return wayline.Completion(b"%r" % exit_codes)


def terminate_fork_that_misses_a_signal(task):
    """The first SIGURG runs no handler, like one that arrives just before a blocking call."""
    context = multiprocessing.get_context("fork")
    is_signal_blocked = context.Event()

    def discard_first_signal():
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGURG])
        is_signal_blocked.set()
        signal.sigwait([signal.SIGURG])
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGURG])
        sleep_in_steps()

    (process := context.Process(target=discard_first_signal)).start()
    is_signal_blocked.wait()
    process.terminate()
    process.join()
    return wayline.Completion(b"%d" % process.exitcode)


def sleep_in_steps():
    for _ in range(1200):
        time.sleep(0.1)


def signal_fork(task):
    """The fork gets a SIGTERM that is not from `terminate`, as from a service manager."""

    def exit_after_sigterm():
        signal.raise_signal(signal.SIGTERM)
        os._exit(0)

    (process := multiprocessing.get_context("fork").Process(target=exit_after_sigterm)).start()
    process.join()
    return wayline.Completion(b"%d" % process.exitcode)


def leave_orphan(task):
    """The orphan has the lock, and either no marker or a session of its own."""
    mode, _, name = os.fsdecode(task.body).partition(" ")
    with Path(name).open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        command = shlex.join([sys.executable, "-c", WAIT_FOR_DELETION, name])
        if mode == "session":
            subprocess.run(f"{command} &", shell=True, env={}, stdout=file, start_new_session=True)
        else:
            subprocess.run(
                f"env -i /bin/sh -c {shlex.quote(command + ' &')}", shell=True, stdout=file
            )
    raise ValueError("the step has failed")


class SlowImport:
    """Unpickling it stands for an import, which lasts until the file `finish` exists."""

    def __init__(self, directory):
        self.directory = directory

    def __setstate__(self, state):
        signal.signal(signal.SIGTERM, signal.SIG_DFL)  # As before the child's own code runs.
        (state["directory"] / f"{os.getpid()}.started").touch()
        while not (state["directory"] / "finish").exists():
            time.sleep(0.02)

    def __call__(self, task):
        return wayline.Completion(b"done")
